# How a node should use several cores

## The problem

One thread does all of a node's work. With 8 nodes and workers as tasks, `dispatch` stops at about 130,000 commits a second, with the loops full and half of 32 cores idle.
There were two designs. One divides a node into **parts** (network, gateway, replicas) with a thread each. The other runs several **whole nodes** as threads of one process, which share links and a log.

**Whole nodes were chosen at first, and that was a mistake. What was built is a third design, [lending](#lending).** The trials of the first two are in `08d44495` and `57f20dcf`, behind switches, with `trial.py` to run them.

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

## Lending

### Why whole nodes were dropped

Their trial gained a half with 16 nodes, but those had 16 hosts. The main job has 8, and one of those has two ninths of the work. With 8 hosts, whole nodes can only take the gateway and the
followers off that host's thread, at the price of more hops. That is the trial of gateways on threads, which gained 4%. Shared links and a shared log would help a user with several large machines, and not this job.

Two measurements on 32 cores, with tasks, pointed elsewhere.

- **Half of a loop's time at moderate load is the cost of a turn.** The loops were 77% busy at 100,000 a second, and 91% at 184,000 with even keys. That fits 385 µs a turn and 29 µs a commit. So a design that
  gives each part its own loop pays for more turns.
- **The busiest loop divides almost in half.** Its leader took 40%, its followers 11%, the gateway 23%, and the I/O with its coding 21%. Serving requests and applying entries need nothing but their replica.

### The design

After a poll, an overloaded loop moves each replica that has work into a *loan*, and other threads run the loans. The loop meanwhile writes, rests, reads and feeds its gateway. It takes the loans back before it polls again.
`node/src/lending.rs` has the invariants.

The threads share nothing, so their timing decides nothing. The protocols gained no message, and the 126 places where the node reaches into its parts are unchanged. The only new orders are that a request waits for
a turn, that a follower applies a turn later, and that a gateway's traffic passes a log's. Three seeds in seven run with those.

The price is one more turn for each step at a host. So a loop lends only once its turns take over 1 ms, and not while calls wait long for locks. It stops once one thread could do a turn in 600 µs.

| option | why not |
| --- | --- |
| A loop for each part, with queues between them | It needs the reclaimer, the detector and the fence to work by messages, and it pays for more turns. |
| Fork and join twice within a turn | It adds no turn, but by the profile two thirds of the turn would stay serial. It was not built. |
| Lending the leader's acknowledgements and votes too | Each would add another turn to a commit, to move 4% of the loop. |

### What it gains alone

These ran flat out on 32 cores, in a plain release build, with 8 hosts, 2 million bins and 2,400 workers, for 4 s. Each is one run, in the order of the columns. Stolen CPU is in brackets.

| | not lending | lending |
| --- | --- | --- |
| tasks, thousands a second | 153 (0%), 140 (4%) | 181 (0%), 147 (5%) |
| their node µs | 52, 61 | 63, 70 |
| processes, thousands a second | 162 (0%) | 154 (0%) |
| their node µs | 60 | 76 |
| processes offered 150,000: thousands done | 122 (4%) | 118 (4%) |
| tasks on 4 nodes | 98, on an earlier commit | 132 (1%) |
| tasks on 3 nodes and 8 cores, on a busy machine | 60, 63 | 63, 71 |

[The costs of 0.5](cost-of-0.5.md) have later runs, with a profile. An earlier set lost a fifth of its CPU to the machine's host. There tasks did 82 and 85 thousand, and processes 83 and 56: a turn then waits for the slower of two cores.

- **It adds a fifth to the node's CPU time,** from more turns and from messages that cross cores. So it pays only where cores are idle. With worker processes the machine is already full.
- **So it now begins only while two fifths of the cores are idle,** and stops below three tenths. Without that rule it lost 12% on 4 cores, and with a profile it showed no gain for worker processes on 32.
  The thresholds lie between what was idle flat out with processes (23 to 30%) and with tasks (46 to 49% before lending, and 34 to 38% with it). Stolen time does not count as idle.
- A pace of 400 µs was no quicker than 600. With no rest between turns, tasks did 195,000 in one run. That was not kept, since workers of low priority need the rest.
- The loop keeps about 60% of the work, and over a third of that is the gateway's. So lending cannot give more than about 1.6 times.

### A bug that the seeds found

A follower that had fetched dormant variables left the entry that wakes them for its next loan. The node then sent them back to the disk, and the loan fetched them again, for ever. Ten seeds of 1,400 kept garbage.
`FetchedVariablesWakeAtOnce` is the rule.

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
