# Ordered, urgent and contended jobs

## The problem

`dispatch` was fast on unordered bags. With ordered queues, a rush queue, or a pop that also writes on another host, it fell off a cliff. The figures here are from 8 nodes on 8 cores of a busy
machine, in runs of 4 s, unless they say otherwise. Runs there differ by up to a third.

## A pop that also writes on another host

A queue passes its front from one consumer to the next. A one-host commit is applied at once, so the next consumer waits only for a round trip to the worker. A commit across hosts leaves
an intent, so the next also waits for a flush, a vote and a decision. With 1,000 workers that was 970 takes a second, against 4,000.

Three designs were considered:

- **Hand out the second item before the first is taken.** This alone would let bodies run side by side. It was rejected unbuilt, because it breaks P2: the second body would see a queue that no whole commit has left.
- **Hand the front on once the first consumer's prepare has arrived,** and let the second vote only after the first is decided. A vote would then depend on another transaction, in the log and in recovery. The chain
  still costs a round trip between host and gateway for each pop, which is 2 ms on a fleet. It was not built.
- **Let pops go in batches.** The kernel at the hosts needs one new question, for a queue's first items, and nothing else.

The third was built. A batch's members may now also write blindly, add to counters and put, since those need no answer. Their bounds on counts are restated as bounds on the state before the batch.

| takes a second | before | in batches |
| --- | ---: | ---: |
| `hot --kind queue` | 4,000 | 7,200 |
| the same, with `--remote-hand` | 970 | 6,300 |

What remains is the handover between two workers, which must wake one sleeping process and then the node: about 100 µs. `hot --kind var` has the same ceiling.
On 80 machines with 24,000 workers, `hot --kind queue` now drains and passes its checks. Its takes were only 190 a second while 69,000 puts a second filled the host's loop, and about 1,000 afterwards.

**With 5,000 workers the gain is much smaller.** On a 32-core machine with 8 nodes, in three runs of 5 s, `hot --kind queue` took 2,673 to 2,758 items a second, against 1,428 to 2,701 for `c7ac247`.
With `--remote-hand` it took 662, 1,689 and 1,765, beside about 16,000 puts a second. Producers outrun consumers there, as they do on 80 machines.

**Waking a batch's next worker early, and keeping the node awake meanwhile, gained nothing:** 777, 1,665 and 1,571 takes a second, run alternately with those three. It is commit `cd8b858`, and the next commit removes it.

## The handover in a batch

A batch spends nine tenths of its time passing the key from one worker to the next. `hot --kind var` had fallen to 60% of `c7ac247`'s rate, and a trace of system calls showed why.
These runs had 5,000 workers and 8 nodes on 12 cores.

- The node slept between two members, since it had stopped spinning when quiet. It now keeps looking while a batch waits for a body.
- Each of a worker's first four bodies woke its keeper thread, which took 100 µs while the key was held. A member holds no lock of its own, so it no longer does.
- The combiner examined every waiting call at each handover. It now keeps a line for each key.

| | `c7ac247` | before | after |
| --- | ---: | ---: | ---: |
| `hot --kind var`, commits a second | 7,400 to 8,900 | 3,800 to 5,100 | 7,500 to 9,300 |
| `hot --kind queue --remote-hand`, takes a second | | 1,958 | 4,300 to 7,200 |

**Two things failed.** Leaving the keeper asleep until a body had been slow broke five stories of slow bodies, so only members are exempt. And waking the next worker early was tried again, now
that nothing hid its effect. It made things worse: 4,800 takes a second against 5,750 and 7,216, and 5,100 increments against 7,450. The likely cause is that the kernel puts the spinning worker on the core that the running one needs.

What is left is about 110 µs for each member: the kernel wakes a process whose code and page tables are cold. The bodies cannot overlap without breaking P2, so 15,000 takes a second would need that to be halved.

## Consumers on starved cores

In `tessel torture --workers 40` on four starved cores, a queue's line took over 2 s. Its journals showed why so few pops were in batches.

- A session predicted whether a pop could join a batch from the last call with the same body, whatever that had done. It now learns only from calls that began with a pop.
- When an older call wounded a batch, its members all reran alone. A pop may now lose twice and still be offered to batches.
- A rerun that found its item elsewhere kept the queue's front until it had committed. Locks at hosts that a commit does not use are now released as it is sent.
- A batch ran for 15 ms however slow the machine. Its times now follow the failure detector's.

## Ordered queues

A consumer that found its own queue empty joined the line for the shared overflow queue, in a second round. While it stood there its own queue gained a job, so its commit failed when its turn came, and the turn was wasted.
Jobs waited in front of workers that were waiting elsewhere. Bags had never had this problem, since a consumer waits for a bag's item with its whole query, which is then attempted again from its first branch. Queues now follow the same rule.

| `dispatch --ordered`, 600 workers | commits a second | most attempts | submit's p99, ms |
| --- | --- | --- | --- |
| before | 24,500; 26,000 | 21; 19 | 618; 441 |
| after | 28,700; 26,700 | 4; 5 | 52; 62 |
| `dispatch`, for comparison | 27,400 | 3 | 42 |

**That held only while a line took under 90 ms.** With 2,400 workers on 32 cores, `--ordered` did 6,000 to 10,600 a second, against 94,000 to 111,000 for `dispatch`. After 90 ms a consumer gave up
its speculative take, and came back to wait at the overflow queue alone, so the old fault returned. Nearly all of a host's 300 workers then stood in that line for 4 s at a time. A query now stays in a queue's line whole, and is attempted again every 90 ms.
On 12 cores that took the rate from 17,200 to 26,800, against 27,800 for `dispatch`. Our first version also waited for a *younger* holder without limit, and deadlocked within a second. Past its first moment a consumer must follow wound-wait like anyone else.

**The 12 cores hid the limit that remains.** On 32 idle cores at `eda5b15`, three alternating runs of 5 s gave 25,100, 28,500 and 36,600 a second, against 216,000, 234,000 and 236,000 for `dispatch`. That is 12 to 16%, where the target is 70%.
Calls took up to 16, 26 and 29 attempts. Those runs were not traced. The busiest host's overflow queue, whose pops are in a later branch and so go one at a time, is the first suspect.

## A rush queue that everyone tries first

Every claim relies on the rush bag being empty, so it leaves an intent there. That intent was the same as one that changes the count. So each reader of "empty" waited for the other claims' intents, and a put waited for
a moment without any, which never came. Relying on a bound is now an access of its own (`Access::BOUND`). It blocks no reader, and gives way to an older put.

**A wrong guess:** asking the rush queue's host and the worker's own host in the same round, to save a round trip. A consumer then kept an item reserved on one host while it waited on the other, for an item whose holder was waiting for its own.
Submits had a p99 of 700 ms, and it was undone.

**Exclusive locks on an empty bag made every claim take turns.** With 800 workers, claims stood still for 2 s at a time. A dump of the lock table showed 750 shared requests and 40 exclusive ones in one line, by age.
The exclusive ones were fourth attempts, and each held the empty bag for a whole claim. They wounded the shared holders, which then came back as fourth attempts. A take's lock now stays shared until the twelfth.
A consumer also waits up to 90 ms for a reserved item before it wounds the holder, who is most likely about to commit.

With plain variables every worker that sees a rush job tries to write that variable, and all but one then rerun with an exclusive lock on it. A branch that retries now gives up such locks, which cut the claims' median
from 3.6 s to 1.2 s on a noisy machine. The line still alternates between readers and those writers, each of which waits for the readers' commits.

On a 32-core machine with 2,400 workers (`9711692`, three runs of 6 s), both still miss by far:

| | commits a second | `rush_p99_ms` | the target | claims' p99, ms |
| --- | --- | --- | ---: | --- |
| `--rush` at 50,000 | 47,300 to 48,000 | 392 to 715 | 50 | 3,900 to 4,400 |
| `--rush --plain` at 15,000 | 11,400 to 11,800 | 1,174 to 2,759 | 200 | 6,600 to 7,800 |

Jobs piled up in every run. Each rush job stops every claim in the cluster: its put waits for the claims that rely on an empty queue, and they then wait until it has been taken.

## A storm whose workers all commit

With 20,000 workers, `storm --commit` gave bystanders a p99 of 260, 260 and 103 ms, where it had been 800. Their quiet p99 is about 2 ms, so the target of five times that is missed. A woken call's commit is work under way,
which never waits for the budget. To hold it back would bring the queue down to about the budget's target of 25 ms, and no further. That was not built.

## On 80 machines

These are single runs of `7ec88c0`, with 24,000 workers. Both passed every check.

- `dispatch --plain` at 60,000 a second committed 59,600 a second for 20 s. But each second's p99 climbed from 0.2 to 4.8 s, so the calls on the hottest bins did not keep up.
- `hot --kind queue` drained in 2.9 s. It took only 1,721 items a second, beside 68,000 puts, and 447 workers had no commit in its 10 s.
