# Why a failover slows the calls that do not need the dead node

**The problem.** As the busiest node was killed at 100,000 calls a second, the p99 of the other calls was about 120 ms. The target is 30, and with no fault it is 11 to 15.
[An earlier try](moving-to-another-node.md) blamed the CPU of the workers that move.

All runs here had 32 otherwise idle cores and a plain release build:

```sh
tessel bench dispatch --nodes 8 --bins 3000000 --unrelated --workers 2400 --rate 100000 --warm-up 3 --seconds 3 --kill-at 2 --json
```

Runs on 8 cores of a busy machine were too noisy to rank any change.

## What the trace showed

Commit 1a5795b4 logs the parts of each turn, and has a switch for each suspect.

- **The tail is the exact reads.** A `look` at a busy bin meets an undecided transfer that involves the dead host. That transfer may have committed, so the read must wait for the new leader.
  Of the looks that took over 10 ms, a tenth took over 124. For the other kinds that figure was 40 to 66. Looks are over 5% of these calls, so **the p99 cannot be much under the failover's own length.**
- **The movers repeated 50,000 releases,** which is their last three seconds of commits. Each of the four fallback nodes got 12,000 to 13,000 within 150 ms, where the others got about 500. Those four include the nodes that hold the election.
- **They were let in 32 at a time,** so each step of the election waited for a turn of several milliseconds.
- **A blocked read held the votes of healthy transfers** on its bins, for 30 ms or more, though it was waiting for a failover.
- **The peers heard of the death after 15 to 18 ms.**
- **The new leader is the busiest node afterwards.** Its polls took 66 to 72 of the first 150 ms, in turns of up to 10 ms, against 34 with the movers kept away. Which work fills them was not traced.

## What each change gains

| switches, each row's runs | failover, ms | others' p99, ms |
| --- | --- | --- |
| none | 87, 86, 79 | 120, 124, 127 |
| releases put off | 71 | 70 |
| and no votes held | 80, 67, 60 | 88, 102, 85 |
| and two accepts a turn | 41, 66† | 64, 107† |
| and [an executor](tempo.md#others-calls-as-a-node-is-killed) | 46, 44, 61 | 78, 69, 85 |
| and no admission | 40 | 56 |
| the first two, and an executor | 46 | 67 |
| the first two, and peers' sockets closed first | 58† | 106† |
| the first two, and movers that wait 100 to 400 ms | 40 | 44 |
| the same, and an executor | 27 | 29 |

A † marks a run in which the host stole over 6 s of CPU. The others lost 0.2 to 3.2 s.

Three changes were kept:

- A worker with over 16 releases to repeat sends none for 0.25 to 1 s. Hosts keep those records that much longer.
- A node lets a crowd in two at a time, and doubles that every 25 ms, up to 32. So the slower start lasts for 100 ms at most, however large the crowd.
- Once a node has died, no vote is held behind an intent from before that. This does not show in the p99, which is the looks'. The story `a_reader_that_waits_for_a_failover_holds_up_no_transfer` shows what it spares.

| alternating, six runs each | before | after |
| --- | --- | --- |
| failover, ms | 85, 88, 87, 87, 105, 85 | 53, 58, 70, 73, 58, 50 |
| others' p99, ms | 122, 104, 153, 124, 154, 121 | 102, 89, 105, 121, 105, 100 |
| the p99 of all calls in that second, ms | 136, 101, 167, 110, 194, 116 | 74, 80, 100, 113, 207, 88 |
| seconds of CPU stolen | 0.2, 4.7, 2.7, 0.3, 6.1, 1.0 | 1.7, 1.5, 2.1, 4.3, 1.1, 0.8 |
| µs a commit in nodes, and in workers: the medians | 82, 145 | 82, 148 |

**The target is missed.** The median fell from 123 to 103 ms, which is less than the trials had promised. They ran on another machine, and never let in more than two callers a turn.

## What failed, and what stands in the way

- **Making the movers wait** met the target, with an executor. But it only moves their load out of the measured span, and the p99 of all calls in that second rose to 217 and 236 ms. It was dropped.
- **The executor** brought the news 8 ms sooner. That is within the spread of these runs, and it costs a second process.
- **Closing the peers' sockets first,** by giving them the highest descriptors, did not bring the news sooner.

The slowest looks end about 45 ms after the new leader's first commit, and within a few if no worker moves. So the next thing to trace is that leader's polls, and the next to try is to send movers to nodes that hold no replica of the lost host.
