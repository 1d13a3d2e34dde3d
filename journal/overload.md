# Slowing down under overload, and never stopping

## The problem

Past its capacity, `c7ac247` did not slow down: it stopped. 1,000 nodes that were offered 100,000 calls a second committed almost nothing. So did 100
nodes on a network of 30,000 packets a second, which is test A of `scripts/overload`. Eight nodes that were offered three times their capacity fell
from 228,000 a second to 48,000 after a kill. Each earlier collapse had been given its own patch, and there were 90 fixed timeouts in 42 files.

There were three causes:

1. **Slow was taken for lost.** A dozen timers answered delay with more traffic: repeats, probes, status queries, renewals and elections.
2. **Nothing bounded the total in flight.** Each pair of nodes had a window, so delay could grow past every timer.
3. **The backlog waited at the gateway,** as commits whose ids were growing old. After a kill the watermark refused them.

The simulator could not see any of this, since packets and CPU cost it nothing. So first they were [given a cost](simulator.md), and the collapse was
shown there from a seed. Before that, the [commit kernel was separated from the scheduler](host-split.md), so that this work could not touch a safety rule.

| in the simulator, commits a second | at capacity | overloaded |
| --- | ---: | ---: |
| short of packets, before | 251 | 0 to 16 |
| short of packets, after | 442 | 460 to 610 |
| short of CPU, before | 1,404 | 17 |
| short of CPU, after | 1,475 | about 1,880 |

## The design

[The architecture](../docs/architecture.md#failures-and-overload) describes it. These were the choices.

**One failure detector for the node, fed by packets that leave anyway.** Each packet can carry a timestamp and an echo, as in TCP. A sample therefore has the
queues of the network and of both event loops in it, and no wait for a disk or a lock. Only an echo counts as a sign of life, which is what finds a one-way cut. The
alternative was to time each host's commits. That mixes load with lock waits, and a hot key would have raised every timeout.

**Requests are repeated only on events.** A leader now answers every request, if only with `Dropped`, and the driver reports every message that it loses as a broken link.
The risk is that a missed event is a hang. One was found afterwards, by reading: a dial that ended while it waited for a greeting dropped its messages in silence. So two backstops remain.
A host reminds a gateway of a lock or an intent that it has kept for long, and the gateway releases what it does not know. Each reminder is one message, and they back off.

**The budget follows delay, not Little's law.** The first proposal was `4 + 40 ms × recent commits a second`. That cannot tell a slow disk or a far host from congestion,
and shrinks for both. So the budget is a congestion window on the detector's queueing delay, as in TCP Vegas and Swift. Little's law stays as a cap, at two seconds' work, for a saturated disk.

**What is only waiting is not counted.** This one rule covers a dead host, a stalled disk and a hot key. Such requests still cost their session a credit beyond an allowance of 256,
so that a lock's queue is bounded, unless that queue has stopped moving.

**Stalled links are still ended by the kernel,** with `TCP_USER_TIMEOUT`, but that now follows the detector. Dialling a second link beside the first was the alternative.
It needs a changeover that loses and reorders nothing, and the scaled timeout was enough in test A.

## What went wrong on the way

Test A, with 4,000 calls a second offered on four cores:

| version | commits a second | why |
| --- | ---: | --- |
| the first | collapsed | The window was cut from its limit, which was far above what was in flight. The queue reached 10,000 packets and 330 ms, TCP began to retransmit, links were ended, and 295 leads moved. |
| cut from what is in flight; no cap on the timeout | about 350 | A link that is seldom used had measured its shortest round trip during congestion, and so showed no queue. Timeouts stayed short, and there were 3,000 pings a second. |
| a new link is assumed to have had the typical delay; acknowledgements may take a second | 1,190 to 1,510 | No lead moved. |

- **A cap of 200 ms on the timeout** seemed necessary for P4's second. But when most links are slower than that, a cap only makes every node suspect every other. One slow link is still capped.
- **Raising the base delay** whenever a gateway stayed at its least window started an arms race, in which each gateway's raise squeezed the others. It now rises only far enough to stop the cuts.
- **A commit kept its place in the budget however long it took.** A host whose disk had stalled, and whose node still answered pings, then held a whole gateway's budget.
- **Calls that waited through an outage kept their places in the fair queue.** When the host came back they all went before any other session's, and light workers stood still for up to 4 s.
- **Calls behind an undecided commit** used up their worker's credits, if their own gateway knew of no outage.

## What was deleted

With the new layer went the probe ration, the windows for each host and their counting of crowds, lease renewals, glances, the timed repeats of requests, news and marks, and the dialler's own stretching.

Five more mechanisms looked needless, and each was removed in a commit of its own. The table is cumulative. It is from one 32-core machine with 8 nodes, in three alternating runs of 5 s, and gives
thousands of commits a second. Other tenants took much of that machine's CPU during the second and third runs of the lower six rows, so only the large differences mean anything.

| removed | `transfer` | its median, ms | `hot --kind var` | `dispatch` | `--plain` | its attempts | `--skew global` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c7ac247` | 18.4, 17.7, 16.5 | 18 to 20 | 8.8, 9.0, 7.9 | 170, 191, 156 | 33, 34, 33 | 2.8 | 163, 160, 155 |
| nothing (`fa69c2c`) | 14.7, 16.7, 15.7 | 19 to 22 | 7.9, 8.2, 7.2 | 156, 129, 171 | 33, 30, 33 | 2.8 | 163, 129, 159 |
| straddle (`39f187b`) | 14.7, 13.1, 13.5 | **57 to 65** | 8.2, 6.9, 7.3 | 164, 177, 151 | **19, 21, 20** | 3.7 | 148, 170, 158 |
| respite (`5876d1a`) | 13.5, 13.3, 15.4 | 57 to 66 | 7.1, 7.8, 8.4 | 153, 162, 171 | 19, 20, 20 | 3.6 | 146, 128, 142 |
| `stand_back`, `claim_ahead` (`70d3021`) | 14.9, 11.9, 13.7 | 60 to 72 | 8.3, 6.5, 7.9 | 165, 115, 138 | 18, 13, 15 | **4.4** | 160, 102, 122 |
| `History` (`d36a6da`) | 14.1, 11.5, 11.3 | 62 to 79 | 6.9, 6.4, 5.3 | 164, 126, 123 | 18, 17, 16 | 4.3 | 158, 136, 137 |
| recall (`7b26a4d`) | 14.5, 13.6, 11.5 | 62 to 77 | 8.5, 6.2, 6.1 | 160, 139, 117 | 18, 15, 15 | 4.4 | 159, 129, 117 |

On 80 machines, with all five gone, `--plain` did 31,000 a second against 60,000 for `c7ac247`, and `--skew global` 126,000 against 160,000.

So **straddle, `stand_back` and `claim_ahead` are back**, and respite with them, since it repairs a harm that straddle does. The guess had been that batches made them needless. They are
really one rule, which batches need too: a first read holds no quiet key while it waits for a busy one. `History` and recall stay deleted. No run could tell that they were gone, and without recall, "every read sees the latest value" has no exception.

### The counting of crowds came back too

The old windows narrowed to four requests while many of a gateway's reruns waited at a host. The new layer left that out, on the guess that a bound on the waiting reruns would do. On 8 nodes it did.
On 80 machines, with `--skew global` in a closed loop for 15 s, it did not. Each row is one run, on one set of machines:

| | commits a second | the worst second | leads moved |
| --- | ---: | ---: | ---: |
| `c7ac247` | 107,000 | 10,000 | 0 |
| no narrowing, a target of 25 ms | 40,000 | 2,000 | 4 |
| narrowing, 25 ms | 85,000 | 37,000 | 0 |
| narrowing, 10 ms, as shipped | 78,000 | 15,000 | 0 |

So the rule is back. **It is not enough:** the rate still swings, and is about three quarters of `c7ac247`'s. A commit takes 1.55 attempts, where it took 1.3 to 1.4. The likely cause is that
transfers on the hottest bin escalate to exclusive locks, and that is not shown.

## What the target for queueing costs

The target was 25 ms at first. [Overloaded torture runs](fault-runs.md#lines-for-locks-under-overload) broke P6 with that, and keep it at 10 ms. But these virtual machines add several milliseconds of delay of their own, which the window takes for a queue.
On one set of 80, `dispatch` in a closed loop for 15 s did 349,000 a second at `c7ac247`, 354,000 with 25 ms, and 289,000 with 10 ms. The last build also had each worker wait for its first enrolment at each host, so the target may not be all of that difference.
On a quieter set, a build with 25 ms did 446,000 against 368,000. A promise comes before a rate, so 10 ms stays until something else shortens the lines for locks.

## Tests A and C, and the burst

These are 60 s runs of 100 nodes on 4 cores, three of each, with the target at 25 ms. `c7ac247` commits nothing in A, and never recovers in the other two.

| test | offered a second | first 5 s | last 5 s | late wakes |
| --- | ---: | --- | --- | ---: |
| A, with a kill in two runs | 2,000 | 1,217 to 1,296 | 1,129 to 1,166 | 0 |
| A, the same | 4,000 | 776 to 831 | 1,199 to 1,308 | 0 |
| C | 600 | 579 to 606 | 583 to 594 | 0 |

At 4,000 the second second had only 116 to 170 commits: the network is throttled while the windows are still wide open. No lead moved in the runs with no kill. After a burst, latency was normal 1 s after the backlog's end in two runs.
In the third it took 29 s by that measure, which asks that every later second's p99 be within twice the first.

## Old and new on one machine

These are three alternating runs of `c7ac247`'s product with today's load generator, and of `f764274`, on one 32-core machine with 8 nodes. Each lasts 5 to 10 s. The machine's cores often waited for their host,
so every latency is far above a quiet machine's. Rates are in thousands of commits a second.

| run | `c7ac247` | `f764274` |
| --- | --- | --- |
| `dispatch --unrelated`, closed loop | 128, 92, 146 | **106, 109, 104** |
| the same at 100,000 a second: the worst p99, ms | 189, 368, 239 | **619, 381, 316**; the first run's backlog grew, which fails a check |
| `dispatch --plain` | 25, 23, 32 | 29, 26, 29 |
| `transfer` | 12.6, 13.5, 14.7 | 14.0, 13.5, 14.5 |
| `hot --kind var`, 5,000 workers | 6.0, 6.4, 7.2 | **3.9, 3.9, 4.0** |
| `hot --kind queue` | 5.8, 4.5, 5.4 | 19.2, 19.2, 19.2, most of them puts |
| `hot --kind bag` | 119, 125, 140 | 115, 144, 136 |
| `hot --kind counter` | 179, 183, 229 | 155, 245, 192 |
| a kill at 90,000 a second: failover, ms | 85, 198, 40 | 1, 51, 4 |
| the same: bystanders' p99, ms | 99, 252, 64 | **295, 80, 321** |
| B, closed loop: the last 5 s | 26, 26, 42 | 27, 40, 28 |
| the crowd, closed loop: the last 5 s | 129, 117, 131 | 116, 132, 136 |

The rows in bold got worse. `hot --kind var` lost 40%, [for two reasons that have since been removed](jobs.md#the-handover-in-a-batch).

## Test B and the crowd: the load generator took the machine

These runs were on one 32-core machine with 8 nodes, a few commits before the narrowing came back. The load generator was allowed its default backlog, which grew to about 30 GB.

| test | offered a second | commits a second at first | later | drained | late wakes |
| --- | ---: | --- | --- | --- | --- |
| the crowd, with a kill | 380,000 and 760,000 | 105,000 to 124,000 | 12,000 to 38,000 | never | 319, 130 and 0 |
| B | 160,000 and 320,000 | not recorded | 3,000 to 17,000 | never | not recorded |

The light workers' p99 in the crowd was 6 to 17 s. This is a collapse, and the tests fail. A smaller copy of the run did not show it, and drained at 54,000 a second.
One guess is that the cost of holding so large a backlog, in the load generator's processes, starved the nodes on the same machine. That is not shown.

The tests were then run once each on the code as shipped, for 60 s with a kill. The generator's backlog was bounded by `--backlog-memory 2048`, and the drain by 80 s. The rates are about two and four times capacity.

| test | offered a second | first 5 s | last 5 s | the worst second | late wakes | drained | the light workers' p99 |
| --- | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| the crowd | 260,000 | 119,000 | 105,000 | 77,000 | 0 | in 65 s | 8.5 s |
| the crowd | 520,000 | 150,000 | 125,000 | 74,000 | 0 | **no** | 2.7 s |
| B | 64,000 | 27,700 | 26,300 | 12,600 | 0 | in 64 s | |
| B | 128,000 | 28,800 | 24,000 | 16,300 | 0 | **no** | |

Nothing collapsed. But the code, the rates and the backlog all differ from the runs above, so this does not explain those. Both runs at four times capacity **failed their checks**: 3,966,294 and 542,630 calls had not ended
when the 80 s were over, and jobs were left unclaimed, so their books were never shown to balance. Light workers still waited seconds behind the flood.

The collapse was then reproduced with 2,400 workers on 12 cores, whose closed loop did 55,000 a second. At 220,000 offered it did 4,000 to 15,000, and
**returned to 50,000 in the second in which the generator reached its limit of memory and stopped making calls.** So the cost was in making them.

| the change | commits a second at 220,000 offered |
| --- | ---: |
| none | 4,000 to 15,000 |
| a waiting call is under 256 bytes: its state is allocated once it has a credit | 4,000 to 10,000 |
| a worker that is a second behind makes its new calls four times a second; and [a longer queue](#two-targets) | 26,000 to 47,000 |

The first guess, that new memory was the cost, was wrong: with smaller calls the generator only made more of them. A profile showed the workers using 69% of the
CPU, about 37 µs for each arrival, since each woke its process by a timer. The nodes were left 13%, and their windows shrank to the least, as they waited for cores.
**So the larger part of the cure is a change to the benchmark, and no gain of Tessel's.** It offers the same calls, and times them from the same moments.
A program that takes the CPU of its node's machine will still slow that node. `tessel node --core` and a lower priority for workers are the remedies.

## Two targets

A target of 25 ms gave 354,000 a second on 80 machines, and broke P6 under overload. One of 10 ms kept P6, and gave 289,000. What needs the short queue is a line for a lock,
and only the host knows that it has one. So a node at which a call has waited 200 ms for a lock says so with its timestamps, much as a router marks packets for ECN. Round trips
to or from such a node are judged against 10 ms, and all others against 25.

## Light workers

A worker that makes ten calls a second waited seconds while 800 others flooded. These runs were on 12 shared cores, with a kill, and the light workers had no better priority than the flood.

| the change | their p99, ms |
| --- | ---: |
| none, with a node's window aiming at 75 ms | 4,129 |
| that window aims at 30 ms, so the busiest node's own gateway is not squeezed to its least | 3,893 |
| a session may save up 32 turns in the fair queue | 624 |

Start-time fair queueing gives an idle session no credit for its idleness, so each light call waited up to a whole round of the other sessions. A round took 30 ms on average, but over 100 ms whenever
its gateway's window was small. The light worker then fell behind, and was served like any flood.

The same on 8 cores with test B's hot bins gave 5,431 ms. Once a call takes 200 ms, a session's two credits cannot carry ten a second. A session now has a credit for every four turns that it has saved, and the p99 was 1,090 ms.

## Twice the capacity on 80 machines

These runs were of `6db8771`, for 60 s each, with a node killed at 20 s and restarted at 40 s. Capacity is the higher closed-loop rate of that build and `c7ac247`, on the same machines. Rates are in thousands a second.

| | closed loop: new, old | offered | first 5 s | last 5 s | late wakes | leads moved | light workers' p99 | drained |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `dispatch` | 429, 369 | 860 | 594 | 491 | 0 | 2 | 13 s | in 54 s |
| `--plain` | 44, about 48 | 97 | 87 | 57 | 0 | 13 | 15 s | not waited for |
| `--skew global` | 116, 135 | 270 | 234 | 123 | 82 | 70 | 20 s | **never** |

They showed three faults.

**`--skew global` stopped for good,** with 1.6 million calls open and the oldest waiting to read for 141 s. A gateway takes a lock's queue to be stuck if it has seen none of its own requests there end for a second, and such requests used no credit.
Among 80 gateways any long queue looks like that, so nothing bounded it. A leader with 131,072 waiting requests answered `Busy` to every query and commit, including those of the calls that held the locks.
We found this by reading, and a unit test shows it. The leader's count was not recorded in the run. Now only a request that would itself have to wait is turned away, and stalled requests have an allowance.

**A gateway whose delay was a little over the target was cut to its least window,** which is 4 requests for 300 workers. That is the lot of a node that takes over a busy host, or has a noisy machine. We think that it caused the light workers' waits.
The target now rises, up to threefold, while a session has less than one request of the window. Swift scales its target in the same way.

**Leads were given away for flushes of 2 to 10 ms,** which a busy leader has because it writes more. A flush now counts for a third of a stall.

`--skew global` was run again at `7ec88c0`, with the same seed and rate, on a quieter set of machines. It did 250,000 a second at first and 157,000 at the end, had no late wake, and drained in 71 s with every check passed.
Its worst second had 87,000. **Still missed:** the light workers' p99 was 3.0 s, and 28 leads moved, mostly during the drain, while three nodes stood still for up to 1.75 s. Those turns were not profiled.

## The tests of one machine again

These are single runs of `e0d36fe` on a 32-core machine, for 60 s, before the three changes above. Every backlog drained, and the books balanced.

| test | offered a second | first 5 s | last 5 s | late wakes | notes |
| --- | ---: | ---: | ---: | ---: | --- |
| A, with a kill | 2,000 | 1,168 | 1,214 | 0 | |
| A, with a kill | 4,000 | 988 | 1,386 | 0 | its first second had 321 |
| the burst | 400 | | | 0 | latency was normal 2 s after the backlog's end |
| C | 600 | 628 | 587 | 0 | |
| B | 25,500 | 20,735 | 25,549 | 0 | |
| B | 51,000 | 30,432 | 24,158 | 0 | this is only about twice its capacity |
| the crowd, with a kill | 260,000 | 137,705 | 135,759 | 0 | the light workers' p99 was 15 s |
| the crowd, with a kill | 520,000 | 140,299 | 101,323 | **632** | theirs was 10 s, and 13 leads moved |

Two runs of `tessel torture --overload --seconds 120` passed, with standstills of at most 1.3 s, and garbage gone within 2.6 s.

## Old and new on one machine again

These are alternating runs of 5 s, of `c7ac247`'s product and of `7ec88c0`, on 32 cores with 8 nodes. Time ran out before most had a third repeat. The old runs happened to wait twice as long for the machine's host.

| run | `c7ac247` | `7ec88c0` |
| --- | --- | --- |
| `dispatch --unrelated`, closed loop, thousands a second | 153, 137, 97 | **129, 125**, 101 |
| the same at 40,000: the worst p99, ms | 60, 15, 18 | 4.4, 4.6, 4.5 |
| at 60,000 | 37, 135 | 5.6, 7.8 |
| at 90,000 | 9.0, 746 | 9.1, 73 |
| `dispatch --plain`, thousands a second | 30.1, 25.6 | 32.7, 24.3 |
| `transfer` | 18.0, 16.1 | **16.5, 14.6** |
| `hot --kind var` | 9.0, 7.2 | **8.3, 6.6** |
| `hot --kind queue`, takes | 4.1, 3.5 | 7.6, 6.3 |
| `hot --kind bag` | 182, 154 | **156, 143** |
| `hot --kind counter` | 258, 237 | **231, 205** |
| `long`: the short calls' p99, ms | 19, 11 | **32, 24** |
| cores for each of three nodes, at 500 calls a second each | 0.73, 0.72 | 0.36, 0.34 |

The closed loops lost 8 to 16%, which has not been profiled. One of two kills gave a `failover_ms` of 0.07, which cannot be right, so that measure has a fault.
