# Where the main job's time goes

The main job is `tessel bench dispatch --hosts 8 --bins 30000000 --workers 2400 --unrelated --seconds 30`, built with `scripts/pgo`. On 32 cores that is 8 nodes.
`scripts/time-spent` ran it. That script reads `/proc` and the nodes' metrics just inside each end of the load, so the benchmark is unchanged, except that its nodes serve their metrics.

## One machine, before the last changes

This is `0baedef0`, on a virtual machine with 32 cores of an AMD EPYC (family 25, model 1) and Linux 6.18. The guest is shown one thread to a core, and cannot tell whether they are hyperthreads.
Each column is one run, but 160,000 ran twice. Every answer was right. The run at 200,000 failed both checks of the backlog.

**The limit** is a skeleton that does only what the job cannot avoid: the same mix, processes, shared memory, three replicas and flushes, but no bodies, recovery, timestamps or checks.
It ran in the same quarter of an hour, at the same size, once for 6 s in each way.

| | flat out | offered 130,000 | offered 160,000 | offered 200,000 | the limit, flat out |
| --- | --- | --- | --- | --- | --- |
| commits a second | 204,670 | 130,014 | 160,019; 160,007 | 174,037 | 310,207 |
| seconds for 6 million commits | 29 | | | 34 | 19 |
| seconds of CPU stolen in the load | 0.2 | 7.2 | 4.7; 14.2 | 3.0 | 0.1 |
| **phases, s:** starting nodes, and loading | 0.3 | 0.3 | 0.4; 0.3 | 0.3 | |
| starting workers | 9.6 | 11.4 | 11.3; 11.0 | 10.2 | |
| warm-up and load | 32 | 32 | 32 | 32 | |
| draining | 1.8 | 1.8 | 1.8 | 8.7 | |
| checking | 8.0 | 7.9 | 7.3; 8.3 | 9.5 | |
| **calls, ms:** median move | 8.5 | 7.4 | 8.8; 10.2 | 53 | 2.8 |
| p99 of moves | 15.0 | 12.1 | 33; 137 | 7,172 | |
| p99 of the worst kind but claims | 18.9 | 14.4 | 37; 270 | 9,429 | 13.6 |
| p99 of claims | 13.7 | 10.6 | 21; 1,668 | 22,725 | 5.9 |
| each second's p99: half, 90%, last | 15, 17, 33 | 12, 13, 25 | 26, 43, 81; 39, 1,175, 3,156 | 2,427, 8,163, 10,936 | |
| mean time in admission and for locks | 0.00 | 0.01 | 0.01; 0.50 | 323 | |
| in reads | 0.5 | 0.4 | 0.5; 1.1 | 7.7 | |
| from sending the commit to its answer | 8.5 | 7.1 | 8.6; 13.5 | 53 | |
| a flush: median, p99 | 0.4, 1.3 | 0.5, 1.8 | 0.5, 1.8; 0.5, 2.6 | 0.5, 2.5 | |
| **CPU, µs a commit** (user + kernel): workers | 46 + 16 | 73 + 31 | 69 + 28; 70 + 28 | 68 + 24 | 19 |
| event loops | 24 + 6 | 31 + 10 | 29 + 8; 31 + 8 | 35 + 6 | 23 |
| threads that wake workers | 10 | 14 | 13 | 9 | in the loops |
| logs and snapshots | 7 | 11 | 9 | 6 | 4 |
| times that a worker ran, for a commit | 1.11 | 1.76 | 1.67; 1.59 | 1.33 | |
| **waiting for a core, µs a commit:** workers | 161 | 251 | 859; 1,514 | 1,581 | |
| event loops | 0.1 | 0.1 | 0.3; 1.0 | 1.9 | |
| the machine was idle, % | 26 | 26 | 17; 15 | 16 | 52 |
| **seven nodes' loops** ran, % | 71 to 75 | 65 to 68 | 71 to 74; 74 to 77 | 85 to 90 | |
| the last node's | 90 | 75 | 81; 82 | 93 | |
| median call on the seven, and on the last, ms | 8.3, 10.3 | 7.3, 7.5 | 8.7, 9.2; 10.1, 10.6 | 25 to 46, 42 | |

A thread was asleep for the rest of its time. The median worker ran for 0.5 to 0.7% of it. It waited for a core for 1.3% of it flat out and at 130,000, and for 6 to 11% at the higher rates.
The load ends for all workers at once, by the clock, so its tail is that of the calls.

`perf` watched 3 s of another run, flat out:

| share of each kind of thread, % | own code | sending and receiving | waking | sleeping and switching | disk |
| --- | ---: | ---: | ---: | ---: | ---: |
| workers | 72 | | | 23 | 1 |
| event loops | 81 | 12 | 5 | 1 | |
| threads that wake workers | 4 | | 86 | 4 | 1 |
| logs | 20 | | | 9 | 66 |

### What it shows

- **Flat out, it waits.** The rate is two thirds of the skeleton's, with a quarter of the machine idle. The closed loop keeps about 1,800 calls open, so the time that one takes sets the rate.
  A commit takes 8.5 ms, of which a flush is 0.4. A loop is given a core about 1,000 times a second, so that is about eight of its turns. With 100 tasks to a process the workers took 37 µs and 38% of the machine was idle, yet
  the rate was the same, at 205,174 in a run of 10 s. The skeleton did 502,093 that way.
- **At a steady rate, it is short of CPU.** A commit costs 158 µs at 160,000 a second, so 200,000 would need 31.6 of the 32 cores. The skeleton took 81 µs at 200,000, and its p99 there was 32 ms.
- **Workers are most of that, and their cost follows their wakes,** at 57 to 62 µs each time that one runs, in every run that kept up. An open loop wakes a worker once more for each call that falls due.
- **The tail at 160,000 is a queue for the cores.** Workers wait 0.9 to 1.5 ms for each commit, which is 140 to 240 of them at any moment, although a sixth of the machine is idle. Whether that comes of bursts or of where the kernel puts them was not traced.
- **The last node has more work.** It leads the host that is chosen twice as often, and commits 60,000 a second where the others commit 37,000. The last kinds are looks and transfers. No node was slower for the same work.
- **Beyond its limit it loses 15%.** Offered 200,000, it did less than flat out, and a loop's own code took 35 µs for a commit in place of 24.

## One machine, after the last changes

This is `997f1387`, on another machine of that kind. Each column is one run, and both passed every check. **The host took a third of the machine in the flat-out run,** so that column shows what stolen CPU does, and not the top rate.
No run was profiled. [The other figures](figures-of-0.5.md) are of the same half hour.

| | flat out | offered 200,000 | the limit: flat out; offered 200,000 |
| --- | --- | --- | --- |
| commits a second | 89,271 | 199,234 | 326,586; 199,933 |
| seconds of CPU stolen in the load | 326 | 0.9 | 0.1 |
| **phases, s:** starting nodes, and loading | 0.5 | 0.3 | |
| starting workers: half, 90%, last | 6.9, 13.2, 14.9 | 4.9, 9.2, 10.3 | |
| from the end of the load to the last call's | 0.05 | 0.21 | |
| checking | 9.6 | 8.4 | |
| **calls, ms:** median move, and its p99 | 20, 50 | 13, 84 | 2.6; 2.1 |
| p99 of the worst kind but claims, and of claims | 58, 48 | 124, 784 | 14, 6; 52, 24 |
| each second's p99: half, 90%, last | 46, 62, 69 | 69, 576, 2,490 | |
| mean time in admission and for locks; in reads; in the commit | 0.03; 1.2; 21 | 0.4; 1.1; 15 | |
| a flush: median, p99 | 2.0, 11 | 0.5, 1.9 to 3.0 | |
| **CPU, µs a commit** (user + kernel): workers | 56 + 37 | 65 + 24 | 18; 34 |
| event loops | 33 + 10 | 26 + 5 | 22; 34 |
| threads that wake workers | 17 | 10 | in the loops |
| logs and snapshots | 8 | 6 | 3; 6 |
| times that a worker ran, for a commit | 1.12 | 1.48 | |
| **waiting for a core, µs a commit:** workers; event loops | 1,849; 1.2 | 1,462; 3.0 | |
| the machine was idle, % | 28 | 11 | 52; 48 |
| **seven nodes' loops** ran, %, and the last node's | 46 to 47, 58 | 73 to 78, 86 | |

- **It kept up with 200,000,** at 137 µs a commit, which is 1.8 times the skeleton's 75. The earlier run fell behind, but it lost more CPU, and one run of each does not show a gain.
- **The tail is still the queue for the cores.** About 290 workers wait for one at any moment, and now the loops wait too, for 6 to 9% of their time. The last node is again the one with the doubly chosen host.
  [The last trials](last-trials-on-32-cores.md) tried to shorten that queue.
- **Losing a third of the CPU costs over half of the rate.** Flushes took four times as long, and the machine was as idle as ever, so the closed loop was waiting.

[Many machines](where-the-time-goes-on-many-machines.md) have a page of their own.
