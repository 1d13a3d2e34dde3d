# Waiting for no one machine

On 80 machines most of a commit's tail was ours, and much of that came of our own packets. Every entry went
to both followers, every commit waited for its leader's disk, and a slow machine kept its leads. Figures marked
*simulated* are from `tessel-sim`'s warehouse on 24 nodes. The real ones are from a machine that was
heavily loaded by other work, so its packet counts mean something and its times do not.

## A spare follower

A majority needs one follower, so the other can wait (`replica/fanout.rs`). It gets a batch every 100 ms, in
place of a heartbeat, or everything at once when a commit is late. `ea302d5` has a switch for when to do that.

| a spare is kept | never | under congestion | **always** |
| --- | ---: | ---: | ---: |
| packets a commit, real, 24 nodes at 2,000 a second (12.4 before) | 12.5 | 10.0 | 9.5 |
| commits a second on a network of 10,000 packets, *simulated* | 839 | 1,052 | 1,035 |
| commits a second on slow cores, *simulated* | 1,626 | 1,937 | 1,987 |
| p50 and p99 in ms, calm, *simulated* | 1.75, 2.69 | 1.75, 2.69 | 1.83, 2.83 |
| with one packet in 100 up to 30 ms late | 1.77, 15.6 | 1.79, 16.2 | 1.86, 15.7 |
| with one in 20 | 1.84, 29.0 | 1.97, 29.0 | 2.03, 28.9 |
| with busy cores, at 20,000 a second | 3.38, 5.31 | 3.38, 5.31 | 3.28, 5.04 |

"Always" costs 5% on a calm cluster, and wins once cores are busy, which is well before links look congested.
It is also the simplest. The tails of the three have **not** been compared on real machines.

"Late" is the round trip that one append in ten exceeds. One in five, or one in three, gave about the same simulated
tails. A quantile is used and not TCP's mean plus four deviations, because by that formula one stall
of 30 ms would put off the hedges of the next ten entries.

Leaving out heartbeats made no measurable difference to a loaded host ("never" above). An idle host sends 40 messages a
second where it sent 80. Fewer would need a longer election timeout, and promise P4 has no room for one.

Three things went wrong.

- A spare that lacked several appends took up to 100 ms to catch up after a failover, when they arrived out of order.
  A batch is now sent before it outgrows one append.
- A spare's silence begins up to 100 ms before its leader stalls, and Raft's lease for the other follower is fixed at
  250 ms. Under load the two together deposed leaders that the raised timeout was meant to spare. The lease now rises with it.
- The failure detector had relied on the next heartbeat to echo a follower's answer within 50 ms, so a gateway with a waiting
  request pinged its neighbours. A follower's answer now expects no echo.

## Any two disks

Raft's commit index never needed the leader's flush. Only our answers did, because they waited for the entry to be
applied, and the `raft` crate applies only what is flushed. So the speculative state now has two marks: *durable*, which follows the commit index and
releases answers, and *settled*, which follows applying. Moving the one mark early is less code, but a snapshot would then hold
more than the entry that it names (`SnapshotsWaitForOwnDisk`). With 30 ms added to the leader's flushes, a write takes under 10 ms (*simulated*).

| what might be affected | what was needed |
| --- | --- |
| snapshots, digests, trimming | Nothing more: they go by the applied entry. |
| changes of configuration | Nothing: the next step waits until the last is applied, and committing a step commits all before it under the new majority. |
| witnesses, and a host's only replica | Nothing: a majority of one or two includes the leader's disk. |
| a leader that crashes without a committed entry | Nothing: every restart is treated as an old disk, so it backs no one who lacks the entry. |
| memory | It proposes nothing while its disk lacks 512 committed entries or 4 MiB. It already resigned after a second with no flush. |
| a follower that comes back with an old disk | A second round of questions. |

The last was found by reasoning, not by seeds. B acknowledges an entry, loses its disk, and asks C, which has yet to get the
entry. C then acknowledges it, and leader A, which has not heard from the new B, commits it. A crashes before its flush, and answers
B. No vote is unsafe, since A's own floor covers the entry. But B would say that it had caught up while only C's disk had the entry, and
an operator could then empty that. So B asks everyone again once all have answered (`AskAgainOnceAllHaveAnswered`). It votes meanwhile.

The model check takes a log to keep what it committed, so it says nothing new here. The evidence is the stories in `any_two_disks.rs`, and seeds.

## Leaving a slow machine

The trouble is to tell a slow machine from a busy node, whose lead would take its load along. Three measures were set aside on paper:

- The lateness of a replica's ticks. They are 50 ms apart and a CPU quota's period is 100 ms, so some machines would never see their stalls.
- The time from asking for a flush to hearing of it. That includes the node's own long turns.
- Round trips. They cannot say which end is slow.

So the driver reports how late each turn began, less the CPU time that the thread used, and the log's thread times its own flushes.
Stalls are weighted so as to give the mean wait of work that arrives at random. A follower
counts as better only if it is hardly stalled itself, since on machines that are short of cores the busier node always waits more.

*Simulated*, a lead leaves a machine with 30 ms flushes, or with half its CPU in slices of 30 ms, within 4 s. Writes from other machines
then take under 10 ms, and the lead returns 10 s after the machine recovers. Half a CPU in slices under about 16 ms stays below the floor of 4 ms, and moves nothing.

With real processes (`scripts/overload D-disk`, single runs on the loaded machine), the worst kind's p99 was 118 ms before, and 14 ms and 43 ms after.
`D-cpu` at first moved nothing. A node with 30 calls a second has few timers, so it saw only the ends of some stalls. Now a late timer also stands for the sleep
before it, and a node that has just stalled sleeps for at most 15 ms at a time. It then measured 7.9 and 8.6 ms, where the true figure is 7.5, and gave its lead away.
That cannot help the slow node's own workers, who are enough to set a p99.

## Not built: acknowledging straight to the gateway

A follower could acknowledge to the gateway that waits for a vote, and save one hop of four. But a vote's timestamp is chosen only
when it is sent, and the read barrier relies on holding votes back. The leader would have to send a provisional vote early, and say
which gateways each entry concerns. With a spare, an entry costs two packets whoever waits for it, and this would add at least one for each of those gateways.
