# Release 0.3 on many machines

## The questions

One machine cannot answer these, because there a packet costs a tenth as much, and all nodes share one machine's luck.

1. Do the settings that were chosen on 32 cores suit machines of 4? Ten machines, each with its share of the peak, can tell.
2. How few machines hold 200,000 a second within 100 ms?
3. On 80 machines, what is the worst p99 beside a bare commit's and beside release 0.2's, also with `--ordered --rush`, and as a machine loses power?

**Every target was missed.** One cause of the tail was ours, and is removed. What remains comes mostly from machines that lose half their CPU.

## Method

The machines are virtual, with 4 cores, and their network is a tunnel that runs on those cores. Each letter below is a different set of machines. Their hosts take CPU from them, and *stolen* is the
mean number of cores that the worst machine lost. That changes from minute to minute, and a bare commit is timed before the load, on idle machines.

Every run had TLS, unrelated workers, a fresh cluster and seed, 4 s of warm-up, and 10 s to drain. Workers and bins were in proportion to the rate, with 24,000 and 30 million at 200,000 a second.
Set A ran a production build of `188b79f1`. The others ran a release build of `a0c31585`, with switches and a trace of the calls added. "0.2" is a release build of `0be3218e`. Each row is one run, and times are p99s in ms.

| set | machines | rate | seconds | build and flags | bare commit | worst kind | claims | stolen | failed checks |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: | --- |
| A | 10 | 25,000 | 20 | | 19 | 25 | 17 | 0.6 | |
| A | 10 | 25,000 | 20 | 0.2 | 17 | 24 | 29 | 0.6 | |
| A | 10 | 25,000 | 15 | TCP's Reno in place of BBR | 17 | 32 | 23 | | |
| A | 10 | 25,000 | 15 | | 18 | 27 | 16 | | |
| A | 10 | 25,000 | 8 | `--ordered --rush` | 40 | 47 | 54 | | |
| A | 10 | 83,000 | 8 | | 33 | 249 | 131 | 0.3 | |
| A | 10 | 83,000 | 12 | | 24 | 217 | 122 | | |
| B | 12 | 30,000 | 66 | settings in turn | 24 | 69 | 37 | 1.1 | |
| B | 12 | 100,000 | 54 | settings in turn | 49 | 3,719 | 5,308 | 2.5 | 457 late wakes |
| B | 12 | 30,000 | 42 | settings in turn | 55 | 150 | 78 | 2.1 | |
| B | 12 | 75,000 | 42 | settings in turn | 31 | 175 | 87 | 1.2 | |
| C | 32 | 80,000 | 16 | | 18 | 67 | 30 | 1.1 | |
| C | 32 | 80,000 | 24 | a machine is slow from 1 ms, not 4 | 33 | 78 | 45 | 2.1 | |
| C | 32 | 200,000 | 30 | paces in turn | 17 | 1,523 | 1,401 | 0.9 | 107 late wakes |
| D | 80 | 200,000 | 15 | | 43 | 4,215 | 5,976 | 2.5 | 2 late wakes |
| D | 80 | 200,000 | 12 | `--ordered --rush` | 221 | 6,283 | 8,552 | 3.0 | 28 late wakes; [undrained, and order](#two-faults-of-the-benchmark) |
| D | 80 | 200,000 | 15 | a power loss | 75 | 385 | 161 | 1.8 | 4 late wakes |
| E | 20 | 50,000 | 15 | two machines lose 45 and 55% of their CPU | 23 | 122 | 61 | | |
| E | 20 | 50,000 | 15 | the same, and they admit everything | 18 | 371 | 106 | 1.1 more | |
| E | 20 | 50,000 | 12 | four lose 64 and 70%, and two admit everything | 28 | 1,236 | 619 | | |
| E | 20 | 50,000 | 12 | the same, but the other two do | 16 | 1,163 | 383 | | |
| F | 80 | 200,000 | 20 | **stalls excused** | 48 | 396 | 115 | 1.8 | |
| F | 80 | 200,000 | 20 | 0.2 | 37 | 7,991 | 13,206 | 1.9 | undrained, at 196,000 a second |
| F | 80 | 200,000 | 15 | | 16 | 3,516 | 5,419 | 2.3 | 2 late wakes |
| F | 80 | 200,000 | 15 | **stalls excused**, `--ordered --rush` | 24 | 633 | 1,924 | 2.7 | 99 late wakes on that machine, 45 without a core |
| F | 80 | 200,000 | 15 | **stalls excused**, a power loss | 45 | 754 | 646 | 2.5 | 139 late wakes, all without a core |
| F | 80 | 200,000 | 20 | **stalls excused** | 35 | 255 | 85 | 2.1 | |
| F | 56 | 200,000 | 15 | **stalls excused** | 14 | 328 | 131 | 1.1 | |
| F | 24 | 200,000 | 10 | **stalls excused** | | over 8,000 | | 1.4 | stopped before its checks |

The last run has only live counts, which were near zero for seven seconds. Workers went on using as much CPU, so probably only their records came late.

## The tail of seconds was admission

In the first run of set D, the calls of four machines' workers took seconds, and nearly all of that passed before their commits were sent. Without those machines, the transfers' p99 was 129 ms and not 4,215.
Each had lost about two cores, but still had half a core idle. Their nodes saw long round trips to every peer, took that for congestion, and cut their budgets. Sending less did not shorten the round trips, so their workers' backlog grew without end.

Set E tested that. A real-time process took each core of four machines in random spells of about 4 ms. Two of the four admitted everything, and in a second run the other two did.

| p99 of that machine's own moves and submits, ms | 64% taken | 64% | 70% | 70% |
| --- | ---: | ---: | ---: | ---: |
| with admission | 2,201 | 660 | 821 | 1,284 |
| admitting everything | 184 | 90 | 260 | 195 |

**The rule** is that admission ignores delay that sending less cannot shorten. It already left out waits for disks and locks. It now also leaves out the node's own stalls (`node/src/delays.rs`).
On the slowest machines of set F, a round trip's delay was 12 to 32 times the loop's mean wait for a stall, so 16 times is excused. Load can cause stalls too, so that stops at 100 ms.
A healthy machine's mean wait was 5 to 50 µs, so it is hardly affected. The cost is that a machine which stalls from its own overload keeps more in flight. That was not measured on 32 cores.

Two other signals were set aside on paper. The kernel's count of stolen time misses a container's quota. Having given a lead away comes too late: one machine did so only after ten seconds, and another never.

The worst p99 fell from 3,516 ms to 255 and 396, but those runs' worst machines had lost a little less. One that had lost 2.7 cores still fell 3 s behind.

## The loop's settings

These were switched on every node every 2 s, within one run, so each had about 6 s. The p99s mostly follow the stolen CPU, so the table gives a move's median and p90, in ms.

| | 12 machines, 30,000 | again | 12 machines, 75,000 | 32 machines, 200,000 |
| --- | --- | --- | --- | --- |
| as shipped | 7.8, 16 | 8.7, 26 | 19, 54 | 32, 90 |
| never paced | 7.8, 16 | | | |
| always paced, at 0.5 ms | | 11, 30 | | |
| at 1 ms | 12, 23 | 12, 35 | | |
| at 1.5 or 2 ms | | 17, 40 | 21, 53 | 32, 92 |
| at 3 ms | | | 27, 44 | 34, 74 |
| at 3 ms, with a ringer | | | 27, 45 | |
| at 5 ms | | | 37, 57 | |
| a ringer | 8.2, 19 | | | |
| lingering | | 7.8, 31 | | |
| no spacing of small entries | 8.0, 16 | | | |
| six entries in flight | 8.4, 18 | | | |
| no spare follower | 8.2, 20 | | | |
| a spare even while the leader's disk trails | 8.4, 18 | | | |
| slices of 100 µs for the node | 9.4, 20 | | | |
| the node in `SCHED_RR` | 8.7, 18 | | | |

The first guess was that the pace, the ringer or lingering hurt here, and it was wrong. A machine of 4 cores has no ringer and does not linger, and switching the pace off changed nothing.
A pace of 3 ms frees half a core on 12 crowded machines, but only 0.17 on 32, and any pace slows a machine that has CPU to spare. Nothing was changed.

## What is left

- **A slow machine's workers still coordinate transfers,** and a look waits for those on any host. In the traces, leaving out only the calls *to* the ten slowest hosts took the looks' p99 from 406 ms to 385. So moving leads sooner cannot help much.
- **Crowded machines are short of CPU for workers,** which take 170 to 200 µs a commit there. A profile showed one core running workers without a break while two others were often idle.
- **A rush queue slows every claim.** The median claim took 16 ms in place of 5 on 10 machines, and 39 or 80 in place of 15 on 80. In set D the rush queue's machine sent a third more packets than without it.
- **A power loss** took 567 and 401 ms to recover from, and bystanders' p99s were 376 and 792 ms. The p99s of all the calls of those runs were 186 and 565. The lost machine's workers ran on its neighbour, which had the second run's late wakes.

## Two faults of the benchmark

The controller takes a third of a core at 200,000 a second. Among 32 machines, its machine's workers were by far the slowest, though that machine had also lost the most CPU.
`scripts/fleet --controller` now gives it a machine of its own. No run above used that.

When the undrained run of set D was stopped, a claim that was in doubt turned out to have committed. Its worker read the empty `Later`, failed, and did not record the claim. A job whose claim is missing seems to stay
in its queue, and that run's check of order failed for 28 jobs. A worker now takes such a claim's result from `resolve_with_results`. On one machine, three undrained runs all failed in the same way before that change, and three after it did not.
