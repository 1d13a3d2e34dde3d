# Who runs on which core

## The problem

With 8 nodes and 2,400 workers on 32 cores, `dispatch` could do 175,000 commits a second, but only 75,000 within 20 ms. Offered
150,000, over a thousand workers were ready to run at any moment **while an eighth of the machine was idle**. The kernel left
workers queued on some cores and did not move them to others.

Every run here was on a virtual machine whose host took a share of its CPU, given as *stolen*. That share often mattered more than
what was being compared.

## Placing them

One run of 3 s each at 150,000 a second, with 8 million bins, in a `--release` build. The workers were forked, as below.

| event loops | workers | worst kind's p99, ms | stolen |
| --- | --- | ---: | ---: |
| anywhere | anywhere, `SCHED_IDLE` | 3,650 | 8% |
| anywhere | each on one core, `SCHED_IDLE` | 250 | 12% |
| a core each | anywhere else, `SCHED_IDLE` or `SCHED_BATCH` | 290 and 360 | 7 and 6% |
| the nodes share 10 cores | each on one of 22, `SCHED_IDLE` | 105, and claims 1,615 | 9% |
| a core each | each on one of the rest, `SCHED_IDLE` | 184 | 4% |
| a core each | the same, at niceness 19 | 73 | 7% |
| **a core each** | **the same, and `SCHED_BATCH`** (kept) | 56 | 11% |

The node's part is `tessel node --core`. The rest is the benchmark's, and [anyone can do the same](../docs/operating.md#size-the-machines).
Setting two or three more cores aside for the disk's threads and the ringers gained nothing that could be told from noise.

**It needs the machine to itself.** What is pinned cannot get away from another program. Beside someone else's load a loop had 57% of
its core, and the p99 was 2 s. Pinning was the default then, and `--unpinned` turned it off. A thread that a loop starts later, to look up a name say, shares its core.

## A cheaper wake

A touch of memory after a change of process was timed alone: 150 ns for a new cache line, 430 for a new page, and 620 for a page far
from the others. A woken worker's samples are mostly on loads. These are for 900 workers on 12 cores of a busy machine, where
pairs of runs differed by a tenth. Compare only within a row.

| change | whose | µs a wake |
| --- | --- | --- |
| workers are forked from one parent, so they share addresses and relocated tables | the benchmark's | 90 and 84 → 71 and 60 |
| they use the system's allocator, which hands back the block last freed | the benchmark's; a user's program does already | 69 and 72 → 61 and 61 |
| a core's timers go off together, every 0.5 ms | the benchmark's | 53, 51, 66 and 78 → 47, 54, 58 and 55 |
| a lane that keeps up stays in one page, not 17, and the node prefetches it | Tessel's | 51 and 60 → 53 and 51; reading and writing lanes 7% → 1% of a loop, with some moved to its callers |
| a call's futures are copied less, and a release keeps no allocation | both | 10.1 → 5.8 KB copied a wake; not timed alone |

So [the earlier finding](lanes.md#what-a-wake-costs-a-worker), that the allocator makes no difference, was wrong.

Tried and not kept:

| | what was seen |
| --- | --- |
| linking statically at a fixed address, with hot functions together | 87 → 46 µs before forking, and little beyond forking and ordering after. It gives up address randomisation, and `torture` must preload a library |
| putting the hot functions together | 7 to 11% a wake. It needs a list of symbols that every build changes, and helps only this binary |
| code in huge pages; a worker's heap in one | 0 to 10%, and 2%; the second is over a worker's 2 MiB |
| an allocator of our own for workers | 3% better than the system's |
| a cache of freed blocks, or a heap of huge pages touched in advance, for the node | lost in the noise: 69 to 94, 87 to 90 and 82 to 92 thousand a second without and with each |
| a loop that has its own core rings up to 24 bells itself | the ringers' 11 µs a commit became 7, but the busiest loop is the limit |

## Before and after

`fd54eea` against the code of this page, both `--profile production`, with 30 million bins, for 6 s, in turn on an otherwise idle
machine. Each is the worst kind's p99 and the claims' p99 in ms, and what was stolen.

| offered | | first | second | third |
| ---: | --- | --- | --- | --- |
| 120,000 | before | 870 and 3,750 † (22%) | 1,189 and 3,115 † (27%) | 238 and 147 (8%) |
| | after | 463 and 2,509 (31%) | 30 and 23 (15%) | 104 and 61 (5%) |
| 150,000 | before | 509 and 3,697 † (9%) | 350 and 3,678 † (15%) | 335 and 3,330 (12%) |
| | after | 248 and 1,137 † (19%) | 266 and 2,882 † (27%) | 90 and 51 (4%) |
| 180,000 | after | 792 and 4,159 † (24%) | 7,348 and 9,617 † (40%) | 42 and 42 (6%) |

† A check failed. Which one was not recorded. In each the claims were over a second behind, as they are when the backlog check fails.

Offered 200,000 it did 195,000, with 122 and 3,922 † (19%). At 150,000, `--unpinned` had 2,507 and 5,173 † (18%), and `--unrelated`
242 and 99 (0%). In the third round, workers took 124 and 105 µs a commit before, and 91 and 87 after.

The new code was ahead in every pair, but **no run was within 20 ms**. With a node and 300 workers on four cores at 2,500 a second,
where nothing is pinned, workers took 275, 270 and 250 µs a commit before, and 236, 200 and 207 after. The node took 110 to 113, and 111 to 122.

## What is left

Three runs with 5% or less stolen still had p99s of 90 to 240 ms, with medians under 5. That is not explained. A pinned worker waits
for whatever else takes its core, and a thread of the kernel's was seen to take a quarter of one for 100 ms. Giving each worker three
cores was tried only on a machine too busy to tell.

Near 200,000 a second the busiest node's loop seems to be the limit, since calls queue while cores are idle. [Its profile is flat](node-cost.md#what-is-left).

**Pinning seems to cost the tail at lower rates**, which the runs above, all at 120,000 and more, could not show. In
[the final figures](first-figures.md#latency-against-load), 100,000 a second had a p99 of 103, 38 and 136 ms pinned, and 24, 105 and 21 neither pinned nor forked.
At 50,000 it was 55, 35 and 13 with nothing stolen, where `f9f24f2` had 5 to 10.

**So pinning is now opt-in** (`--pinned`), as the figure that matters most is the rate within 20 ms. Forked but not pinned, on another machine, 100,000 a second had
6 to 8 ms. Pinning is kept for the top rate: in three pairs of runs at 200,000 it kept up each time, where unpinned runs did 178,000 to 197,000 and fell seconds behind.
