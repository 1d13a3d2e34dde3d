# Five mechanisms, each timed alone

**Problem.** A review of 0.5 doubted five mechanisms, since none had been timed alone in the released build. Each was to be deleted
if it gained under 5% on every load. **Each gains more than that on some load, so all five stay.** No promise rests on any of them.

| mechanism | where it gains most | where it shows no gain |
| --- | --- | --- |
| [lending](cores-of-a-node.md#lending) | 19 to 30% more commits, with tasks on 3 nodes and 32 cores | worker processes on 8 nodes |
| [the node's prefetches](counting-instructions.md) | 6 to 13% more commits with worker processes, in the two quiet pairs | `jobs` |
| [the quick tempo](tempo.md) | a frozen leader is replaced in 90 ms, and not 300 | a killed leader, and the top rate |
| [shared reads](joined-reads.md) | 60 to 100% more commits of `joined` on one node | not timed on other loads |
| [`align_code`](waking-cold.md) | 8 to 31% more commits on 8 cores of a Xeon, in a plain build | the released build on 32 cores of an EPYC |

## The released build on 32 cores

`scripts/pgo` built `694dadd3`, which is `7f84d3fe` with a switch for each mechanism. Its `trial.py` has the commands. A switch is read once for a batch or a read.
The workers without `align_code` were linked again with the same profile. The variants took turns on an AMD EPYC, forwards, backwards and forwards again, for 5 s each. Every check passed.
`dispatch` had 2,400 unrelated workers and 3 million bins, or 300,000 with `--real`. "Tasks" means 100 workers to a process. A † marks a run that lost over 1% of its CPU to the machine's host.

**The machine's speed drifted by a fifth between rounds.** So compare the figures that have the same place in each cell, and trust no difference under 5%.

| thousands a second, flat out | as released | no lending | no prefetches | no `align_code` | no quick tempo |
| --- | --- | --- | --- | --- | --- |
| processes, 8 nodes | 201, 177, 165 | 200, 176, 173 | 177, 141†, 156 | 193, 173, 186 | 206, 178†, 178 |
| tasks, 8 nodes | 197, 181†, 194 | 192, 166†, 176 | 193, 139†, 171 | | |
| tasks, 3 nodes | 169, 176, 135 | 130, 147, 110 | 133, 173, 133 | | |
| `--real`, tasks, 8 nodes | 59†, 87†, 104 | 69†, 85, 87 | 81†, 92†, 98 | | |
| `jobs`, 2,000 tasks, 3 nodes | 64, 74, 66 | 50, 62, 60 | 60, 67, 71 | | |

| processes, offered 150,000 | as released | no prefetches | no `align_code` |
| --- | --- | --- | --- |
| the worst kind's p99, ms | 16, 17, 29 | 43, 113†, 83 | 34, 99, 16 |
| stolen CPU, % | 0.1, 0.2, 0.2 | 0.9, 1.4, 0.1 | 0.9, 0.8, 0.1 |

| 8 nodes and 256 workers, offered 30,000 | as released | no quick tempo |
| --- | --- | --- |
| a node freezes: failover, ms | 94, 87, 85 | 301, 304, 288 |
| others' p99 meanwhile, ms | 46, 74, 52 | 137, 185, 183 |
| a node is killed: failover, ms | 20, 42, 26 | 18, 20, 19 |

| `joined`, thousands a second | as released | no shared reads |
| --- | --- | --- |
| 1 node | 38, 51, 49 | 22, 25, 30 |
| 3 nodes | 43, 32, 35 | 37, 31, 33 |
| 8 nodes and 8 workers | 54, 52, 49 | 47†, 44, 41 |

- Lending still costs CPU. With tasks on 8 nodes a commit took the nodes 57 to 61 µs with it, and 45 to 52 without. One of its runs on 3 nodes had a p99 of 133 ms, against 29 in the other two.
- The prefetches of the gateway, the hosts and the workers' rings were switched off together. Without only the gateway's, tasks on 8 nodes did 200, 168† and 178 thousand, which settles nothing.
- The profile's training has no `joined`, and ran with every mechanism on. That may favour the released variant a little.

## `align_code` on 8 cores

It is for users' own programs, which seldom have a profile. So it also ran in a plain release build of `7f84d3fe`, with 3 nodes and 600 unrelated workers on 8 cores of an Intel Xeon, for 4 s.
The unaligned program was a copy with the alignment in its headers reset. These are the six pairs that lost under 1% of their CPU. Two earlier pairs had runs that lost far more, and are left out.

| | aligned | unaligned |
| --- | --- | --- |
| thousands a second | 45, 42, 46, 41, 44, 44 | 34, 36, 39, 38, 37, 40 |
| worker µs a commit | 78, 78, 83, 88, 85, 85 | 111, 107, 112, 115, 118, 110 |

On the EPYC, workers took 66, 73 and 78 µs with it, and 70, 75 and 73 without. The processor, the load and the profile all differ between the two trials, so which of them decides is not known.

## What the fixes since 0.5 cost a commit

`dispatch` flat out had done 152,600 a second at `7f84d3fe`, and 157,400 at `0baedef0`. Callgrind counted the instructions of both, in plain release builds.
The nodes' count is that of [`lab/cost`](counting-instructions.md). The workers' is of 8 workers and 30,000 calls of `dispatch`, and includes their start.

| instructions a commit | `0baedef0` | `7f84d3fe` | with `fd5c9d1a` |
| --- | ---: | ---: | ---: |
| the nodes' own code | 63,080 | 63,620 | 63,210 |
| the worker | 37,950 | 39,180 | not changed |

- **The nodes rose by 0.9%, and three quarters of that is won back.** With [watches as leases](watch-leases.md), a route's timer took longer to work out, and each question about a sound leader did that twice.
  Applying a part made an empty map for its work queues, and dropping an outcome called a function that had nothing to do. The digest of all that the nodes send and log is the same in all three builds.
- **The worker rose by 3.2%, and that stays.** About half is [the comparison](one-comparison.md), which encodes each value that is read, to see whether its type has lost anything. Skipping that would reopen the losses that it finds.
- Together they rose by 1.8%, and simulated misses of the nodes' code cache by 5.5%. So the counts explain about half of the 3%. Runs of one build differ by more than the rest, and the rate was not timed again.

A program that uses `rustix` crashes under Valgrind 3.19, because it asks the kernel for the auxiliary vector with `PR_GET_AUXV` and gets Valgrind's own. The copies that were counted had that constant changed, so that they read `/proc/self/auxv`.
