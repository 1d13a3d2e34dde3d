# How a node should use several cores

## The problem

One thread does all of a node's work. With 8 nodes and workers as tasks, `dispatch` stops at about 130,000 commits a second, with the loops full and half of 32 cores idle.
There were two designs. One divides a node into **parts** (network, gateway, replicas) with a thread each. The other runs several **whole nodes** as threads of one process, which share links and a log.

**Whole nodes were chosen. They are not built yet.** The trials are in `08d44495` and `57f20dcf`, behind switches, with `trial.py` to run them.

## The trials

Each ran on 32 cores in a release build without a profile, with 2,400 unrelated workers, flat out. The rows of a table took turns, three times. A † marks a run that lost 6 to 16% of its CPU to the machine's host.
"In memory" means that all nodes were threads of one process, passed encoded messages without sockets, and kept their logs in memory. That flatters both designs alike, and is a bound and not a forecast.

| 3 million bins, 5 s | tasks, thousands a second | their node µs | processes, thousands a second | their worst p99, ms |
| --- | --- | --- | --- | --- |
| 8 nodes, as they are | 117†, 116†, 132 | 74, 74, 67 | 116, 119, 129 | 40, 36, 31 |
| **parts:** sockets, rings and coding on a second thread | 92†, 122, 126 | 93, 80, 77 | 124, 117, 133 | 44, 41, 32 |
| 8 nodes in memory | 105†, 138, 141 | 74, 59, 58 | | |
| 16 nodes, as they are | 113†, 137†, 158 | 119, 105, 94 | | |
| **whole nodes:** 16 in memory | 147†, 194, 212 | 88, 74, 72 | 159, 158, 161 | 26, 27, 24 |

| 1 million bins, 4 s, all in memory | tasks | their worst p99, ms | processes |
| --- | --- | --- | --- |
| 8 nodes | 167, 159, 162 | 27, 30, 29 | |
| **parts:** 8 threads of replicas, and 8 of gateways | 176, 163, 171 | 29, 32, 28 | 183, 155, 154 |
| **whole nodes:** 16 | 244, 236, 249 | 18, 20, 17 | 184, 170, 161 |
| whole nodes: 24 | 250, 264, 236 | 40, 38, 41 | |

## What they show

- **A network thread gained nothing, and cost a seventh more CPU.** Under load a commit takes only 0.3 packets, so there was little to move. In a profile of 3 nodes on a busy machine, the core's thread kept three quarters
  of the two threads' time. Messages that one thread allocates and another frees cost both: `_mi_page_free_collect` was 12% of the network's thread. It also took `--plain` from 13–19 to 11–14 thousand, since it added a hand-over to each hop.
- **Gateways on their own threads gained 4%.** The likely limit is the thread of the busiest host, which still has its leader and two followers. No run measured that thread alone.
- **Twice as many whole nodes gained a half.** They divide the hosts too, and so halve the busiest thread's work. Without shared links and logs, the same 16 nodes gained a fifth.
- **With processes the machine is full either way.** Workers take 100 µs a commit there, so no division of the node reaches 200,000 a second until commits are cheaper.
- **Threads should exchange bytes, and not objects.** The in-memory runs did, and cost a node less than sockets.

Whole nodes also leave the protocols and the simulator's orders as they are. They need one new fault there, in which siblings fail together.

## What was not settled

- A third division, with followers on threads of their own, would not start: its hand-made map left those replicas waiting for an operator. An earlier study gave followers 15% of the loop.
- Whole nodes do nothing for one host that fills a thread. Its data must then be spread over more hosts.
- Among 80 machines a commit takes three packets, and they are encrypted. A network thread may pay there, and the shared links will be one.
- Real shared links add a hop between threads. So the gain lies somewhere between the two rows with 16 nodes.

## Wrong guesses

An older profile gave system calls, decoding and rings a quarter of the loop, and with 8 nodes they were expected to be nearly half. The loop's time is instead spread thinly over cache misses:
no function of Tessel's has over 3%, and the largest group is the table of outcomes, at 5%.

## A loop beside a crowd

A loop that worked for between one and two thirds of its time used to spin for the rest. With 128 workers or more it now never does, and keeps its pace once it gets 10,000 inputs a second.
While calls wait long for locks it keeps no pace, and may still spin. These ran in `57f20dcf`, as the second table did, with worker processes.

| | before | with the pace | and none while calls wait for locks |
| --- | --- | --- | --- |
| offered 30,000: node µs | 307, 306, 309 | 163, 168, 164 | |
| its median; worst p99, ms | 2.4; 6, 6, 6 | 4.9; 9, 10, 10 | |
| offered 70,000: node µs | 126, 125, 125 | 105, 104, 104 | |
| its median; worst p99, ms | 4.3; 14, 10, 10 | 6.3; 15, 12, 12 | |
| `--plain` flat out, thousands a second | 19, 18, 17 | 17, 18, 16 | 18, 21, 21 |

So it gives back four cores at 30,000 a second, and costs 2.5 ms at the median. It did **not** shorten the tail, which was the hope. At 100,000 the loops were saturated and paced already, and nothing changed.
