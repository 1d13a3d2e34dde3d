# Where the time goes on many machines

## The questions

One machine cannot answer these, since its packets are nearly free and all its nodes share one machine's luck. [The earlier runs](fleet-of-0.5.md) had neither lending nor tempos.

1. On 80 machines of 4 cores, with 24,000 workers, 30 million bins and 200,000 calls a second, where do the machines' time and the calls' time go, and how far is that from the limit?
2. Which machines are last, and why? Do leads leave them, and does that help?
3. Among 1,000 nodes, what makes each late wakeup late, at a power loss, in a burst and otherwise?

## Method

The machines are virtual, with 4 cores. Their network is a tunnel that runs on those cores, and their hosts take CPU from them, which is called *stolen*. Every run had TLS, unrelated workers
that held every host's variables, a fresh cluster and seed, and a further machine for the controller. The nodes and workers of the first table were built by `scripts/pgo` at `0baedef0`.

Each machine read its `/proc/stat` and its node's metrics every second, and each thread's `schedstat` every five. `dispatch --slow-calls` listed the slow calls with their gateways and hosts.

## The main job on 80 machines

One run of `dispatch --workers 24000 --bins 30000000 --rate 200000 --seconds 25`, with one node on each machine. It committed 199,160 a second, and passed every check.

| phase, in seconds from its start | half of the machines had finished | 90% | the last | why the last was last |
| --- | ---: | ---: | ---: | --- |
| founding the cluster | 1.9 | 2.0 | 2.3 | |
| making the bins | | | 0.3 | the controller does it alone |
| connecting the workers, to the second | 2.2 | 4.2 | 6.2 | not traced |
| the load and its drain, to the second. The limit is 25 s and one commit | 26.6 | 26.6 | 26.6 | all had calls queued for the same host |
| reading every bin back | | | 17 | the controller does it alone |

| ms | typical | slowest 1% |
| --- | ---: | ---: |
| **the limit:** a bare commit on the idle machines | 13 | 56 |
| a bare commit beside the load | 40 | 381 |
| all calls | 33 | 2,025 |
| transfers, which are what a bare commit imitates, and the worst kind | 114 | 4,985 |
| claims | 26 | 1,704 |
| the calls of the best machine, the median one, the one at 90% and the worst | 19, 29, 71, 146 | 796, 1,886, 3,357, 6,078 |
| the median of the 28 machines that lost under half a core | 22 | 1,203 |
| of the 41 that lost up to one and a half | 33 | 2,126 |
| of the 11 that lost more | 72 | 2,284 |

A bare commit is only the packets and flushes of a transfer. So **a typical transfer took 2.8 times the limit under load, and the slowest 1% took 13 times.** The target of 20 ms is below what these machines do when idle.

| a machine's 4 cores | mean | at 90% | most |
| --- | ---: | ---: | ---: |
| computing: the node's loop | 0.43 | 0.48 | 0.55 |
| computing: the workers | 0.41 | 0.54 | 0.63 |
| sending: the tunnel's processes | 0.81 | 0.93 | 1.04 |
| the kernel's threads, for the tunnel and the disk | 0.34 | 0.39 | 0.41 |
| on disk: the log's thread, and idle with a write outstanding | 0.04, 0.15 | 0.06, 0.18 | 0.07, 0.20 |
| stolen | 0.85 | 1.84 | 2.66 |
| idle | 1.12 | 1.60 | 1.94 |
| meanwhile, the share of its time that the loop waited for a core | 0.23 | 0.32 | 0.39 |
| and the workers that were waiting for one, of 300 | 5.7 | 14.7 | 48.5 |

The threads' clocks and the machine's differ a little, so the means add up to 4.2. In a profile of 15 machines in another run, 28% of the busy time was in the nodes' and workers' own code, 42% in sending, 16% in sleeping and waking,
and 7% in the disk. A commit took 194 µs of nodes' CPU, 165 of workers' and about 460 of the tunnel's and the kernel's. **By CPU alone the limit is about 310,000 a second,** which is the 252 cores that were not stolen over that sum.

| what calls waited for, by the workers' own reports | share of their time |
| --- | ---: |
| the commit that succeeded: its round trips, turns and flushes. The mean flush took 2.3 ms | 49% |
| admission | 37% |
| locks and refused commits | 7% |
| reads | 6% |
| their bodies | under 0.1% |

Four other runs on those machines, of which the last three had 8 million bins and lasted 15 s:

| offered | committed | typical call | worst kind's p99 | claims' | a bare commit's: idle, beside | late wakeups |
| ---: | ---: | ---: | ---: | ---: | --- | ---: |
| 200,000, as above | 200,596 | 29 | 2,220 | 1,206 | 132, 300 | 0 |
| 200,000, while 15 machines were profiled | 185,376 | 91 | 10,142 | 5,321 | 117, 427 | 11 |
| 100,000, twice | 99,919; 100,076 | 24; 20 | 807; 1,858 | 353; 697 | 51, 295; 84, 468 | 6; 205 |

### Why the last were last

**One host with double load was led on a machine that had lost two cores.** In this run it was host 75, whose machine lost 2.5. It had 13,787 of the 32,765 calls on one host that took over a second, and the next had 3,168.
Such a host headed the list in five of the seven runs that were examined, and in the others it was an ordinary host on such a machine. Its node could not keep up, so gateways cut their windows for it, and calls queued in the gateways. A few gateways stayed at
the least window for 20 s, so the machines with the worst p99s were often healthy ones. Transfers use up to eight hosts, so one such host reaches a tenth of them.

Its lead had nowhere good to go. The benchmark's busy hosts are neighbours in the map, so their followers are each other's nodes. Host 75's had lost 1.4 cores each.

**The 205 late wakeups were all of workers on starved machines.** Of those, 201 began within 2.3 s on one machine, which had lost 2.6 cores and had 0.1 idle. On average 58 of its workers were waiting for a core. They began just as it gave its lead away, when their standing claims had to be made again.
The workers run at niceness 10, so the node and the tunnel get what is left first.

**A loop waits for a core beside an idle one because of these machines' kernel.** That is the likely cause, at least: it is started with an option that packs threads onto few cores, and the tunnel's threads have priority. Even
on the machines that lost under half a core, the loop waited for 0.18 of the time with 1.5 cores idle. We did not change that.

## What was tried

These ran on two further sets of 80 machines, at 200,000 a second, with 15 million bins, plain release nodes and the same workers. Each run lasted 12 or 14 s. Runs in one cell alternated with those of the shipped code above them.

| | worst kind's p99, ms | the median machine's p99 | a bare commit's beside | late wakeups |
| --- | --- | --- | --- | --- |
| as shipped | 1,257; 5,984; 5,259; 5,874 | 444; 2,796; 1,753; 1,901 | 184; 442; 1,668; 278 | 0; 0; 21; 4 |
| a node's window has a target that rises with the gateway's sessions | 472; 3,203; 3,076; 6,722 | 205; 532; 690; 2,681 | 169; 1,007; 342; 387 | 53; 125; 301; 124 |
| it rises with the sessions that wait for that node | 4,004 | 824 | 490 | 423 |
| no windows for nodes | 1,112 | 230 | 1,723 | 77 |
| every target is three times as long | 10,805 | 5,345 | 538 | 2,417 |
| no admission at all | 10,011 | | 505 | 2,395 |
| **on other machines:** as shipped | 2,114; 660 | 704; 262 | 361; 110 | 164; 0 |
| three looser rules for moving a lead | 358; 1,185 | 200; 530 | 184; 193 | 0; 0 |

**Wider windows trade a promise for the tail, so they were reverted** ("Raise the target of a node's window with the gateway's sessions"). They shortened the tail in three pairs of four, and had more late wakeups in all four.
A narrow window is what leaves a starved machine's workers some CPU. With a wide one, transfers also stay undecided for longer at healthy hosts. Conflicts then rose two- to sevenfold, and the gateways of busy hosts had their budgets cut.
So the 37% in admission is the symptom, and the slow node's capacity is the cause.

**The looser rules for leads showed no gain** ("Try three looser rules for moving a lead off a slow machine, by TESSEL_X", reverted). They costed a lead by its CPU time, let the follower stall a little, and did not restart the two seconds after
one good moment. The first two were wrong guesses. In two runs of the shipped rules, leaders on machines that had lost over 1.5 cores logged 617 comparisons in which their own delay was over 2 ms, some before the load. A follower's stalls blocked none, and a lack of room 22.
In 422 the leader's own delay was under the floor of 4 ms, and in 172 it had not lasted long enough. A machine that loses two cores in short slices measures under 1 ms of stalls, since each stall is excused a millisecond.
Leads did leave most machines that had lost over 2.2 cores, mainly for their flushes.

**What stands in the way** of a tail near the limit:

1. A measure of a slow machine that counts short waits. The kernel's count of stolen time is one.
2. Replicas of busy hosts that are placed apart, so that a lead has an idle node to go to.
3. Workers that leave a starved machine. One machine of 80 has 1.25% of the calls, so it sets the p99 whatever the leads do. Tessel cannot move them.

## The last runs

These had plain release builds, with [cheaper moves](moving-to-another-node.md). The nodes were built at "Show where the time goes on 80 machines, and what did not shorten the tail", and the workers two fixes earlier.
Each figure is of one run. *Stolen* gives the cores that the median machine lost, and then the worst.

### A thousand nodes

**They held the rate with exact answers again, but 460 wakeups were late, so the run failed.** Every other check passed. The load and the faults were [as before](fleet-of-0.5.md#a-thousand-nodes), on 200 other machines.

| | before | now |
| --- | --- | --- |
| stolen | 0.2, 1.6 | 0.3, 2.0 |
| workers started in | 58 s | 32 s |
| commits a second over 180 s, and in the worst second | 200,089; 190,020 | 200,056; 189,414 |
| a second's p99: the median, and the most | 127 and 707 ms | 147 and 1,383 ms |
| late wakeups at the power loss, and the longest | 76 | 3; 1,069 ms |
| in the burst and its backlog | 44 | 60 |
| at other times | 103 | 397 |
| thousands a second in the burst of 500,000, and in the next second | 403, 440, 384, 340; 310 | 448, 465, 475, 431; 287 |
| from the backlog's end until every later second was normal | 4 s | 20 s |
| leads moved | 346 | 601 |

The median machine's nodes used 1.0 core, its workers 0.2, and the tunnel and the kernel's threads 1.45. Its five loops together waited for a core for 1.3 s of each second. Calls spent 87% of their time in their commits, and 6% in admission.

Each late wakeup was matched with its worker's machine over its own span:

| late wakeups | what the machine was doing |
| ---: | --- |
| 364 | It was losing 1.5 cores or more, and had under half a core idle. The one machine that also ran the dead machine's workers, and so had 240, accounts for 281. |
| 60 | The burst had filled it. These were on four machines, and 53 came with under half a core idle. |
| 33 | That same machine was losing less. These came in the 20 s after its neighbour's restart, as workers and replicas moved back. They were not traced further. |
| 3 | That same machine, at the power loss. Each worker had waited for a core for longer than it was late. |

So what stands in the way of a run with none is a machine that loses half its CPU for seconds at a time. Of 200 such machines, several do in any three minutes. The machines and the code both differ from the earlier run's, so the fall from 76 to 3 is evidence for the
cheaper move, but not proof.

**The burst's target is missed as it is worded.** The rate stayed within 91% of its best while 500,000 were offered, and was 60% in the next second, with 31,000 jobs waiting. The median machine was then as idle as before the burst, so
the backlog was on a few. The tail was normal 4 s after the backlog had ended. Single seconds then had p99s of up to 676 ms, as two machines lost 2.4 to 3.1 cores, and that makes the 20 s.

**Hosts 997 and 998 got new leaders 1.05 s after the dead machine's other three, as in the earlier run.** The cut takes 2.5 s to reach every machine, which may explain that. But their followers share two machines with the others' followers, so it is odd that it
came twice. It was not traced, and none of their workers woke late.

### Eighty machines

| offered | committed | typical call | worst kind's p99 | claims' | a bare commit's: idle, beside | by machine: least, median, most | late wakeups | stolen |
| ---: | ---: | ---: | ---: | ---: | --- | --- | ---: | --- |
| 100,000, with 12,000 workers | 99,667 | 15 | 260 | 135 | 90, 287 | 126, 139, 803 | 0 | 0.5, 2.8 |
| 200,000, at full size | 199,983 | 24 | 893 | 356 | 66, 567 | 240, 332, 1,982 | 1 | 0.4, 2.5 |

The target is 1.5 times a bare commit's beside the load, with no late wakeup. **It was met at 100,000, and missed at 200,000,** with 1.6 times and a wakeup of 1,020 ms on a machine that was losing about three cores.
**That is the machines' luck, and no gain:** nothing that bears on a steady load changed. Over the ten runs of the shipped rules at 200,000 on this page, the worst kind's p99 was from 660 to 10,142 ms, and from 1.6 to 24 times a bare commit's.

The busiest node was frozen for 5 s at 100,000 a second, twice. By the logs a new leader took over after **512 and 428 ms, and the target is 400**. Others' p99 was 442 and 344 ms, and no wakeup was late. Those times are the usual tempo's.
A host needs three punctual seconds to earn the quick one, which these machines probably seldom give. Its tempo was not recorded.

All the runs on this page took 305 core-hours.
