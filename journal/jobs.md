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

## Ordered queues

A consumer that found its own queue empty joined the line for the shared overflow queue, in a second round. While it stood there its own queue gained a job, so its commit failed when its turn came, and the turn was wasted.
Jobs waited in front of workers that were waiting elsewhere. Bags had never had this problem, since a consumer waits for a bag's item with its whole query, which is then attempted again from its first branch. Queues now follow the same rule.

| `dispatch --ordered`, 600 workers | commits a second | most attempts | submit's p99, ms |
| --- | --- | --- | --- |
| before | 24,500; 26,000 | 21; 19 | 618; 441 |
| after | 28,700; 26,700 | 4; 5 | 52; 62 |
| `dispatch`, for comparison | 27,400 | 3 | 42 |

## A rush queue that everyone tries first

Every claim relies on the rush bag being empty, so it leaves an intent there. That intent was the same as one that changes the count. So each reader of "empty" waited for the other claims' intents, and a put waited for
a moment without any, which never came. Relying on a bound is now an access of its own (`Access::BOUND`). It blocks no reader, and gives way to an older put.

**A wrong guess:** asking the rush queue's host and the worker's own host in the same round, to save a round trip. A consumer then kept an item reserved on one host while it waited on the other, for an item whose holder was waiting for its own.
Submits had a p99 of 700 ms, and it was undone.
