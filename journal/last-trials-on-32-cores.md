# What else could lift the main job

## The problem

[The table](where-the-time-goes.md) shows two limits. At a steady rate the machine is short of CPU, and workers take most of it, at 59 µs for each wake. Flat out, and with tasks, it waits, since a commit takes eight turns of a loop.
So these trials tried to make a wake cheaper, to use the cores better, and to shorten the turns. **Only static linking paid, and it is the worker's choice.**

They ran on a virtual machine with 32 cores of an AMD EPYC (family 25) and Linux 6.18, with 8 nodes and 2,400 unrelated workers. Each list of options ran forwards and then backwards. A p99 is that of the worst kind, claims included,
and the share of CPU that was stolen is in brackets. The switches and their driver are in the commit "Try switches for the loop's rest and pace, huge pages, and how workers are linked".

## How a worker is linked

These had PGO and 30 million bins, and were offered 170,000 a second for 4 s. One set of objects was linked in each way.

| | worker µs a commit | p99, ms |
| --- | --- | --- |
| as released, with `align_code` | 90, 93 | 174 (6.4%), 183 (1.6%) |
| at a fixed address | 87, 89 | 71 (5.5%), 44 (1.3%) |
| **and statically** | 83, 83, 82, 84 | 46 (6.9%), 25 (0.2%), 36 (0.1%), 54 (3.4%) |
| and with no address randomisation at all (`setarch -R`) | 82, 79 | 95 (7.1%), behind (1.8%) |
| static, with cold blocks split from their functions | 83, 96 | 23 (2.4%), 2,408 (1.1%) |

Static linking takes a tenth off. The guess had been a fifth for the fixed address alone, from one run of a plain build under `setarch -R`. It gave 4%, and the C library the rest.
`scripts/pgo --static` builds the benchmark's workers so. A release does not, because `tessel torture` must preload a library into the same program. The training now also has an open loop at a real rate, which was not timed alone.

## The loop

These had static workers.

| offered 170,000 for 4 s | node µs | median, ms | p99, ms |
| --- | --- | --- | --- |
| unchanged | 56, 56 | 8.0, 7.8 | 25 (0.2%), 36 (0.1%) |
| a loop yields in place of resting, so that its caches stay warm | 64, 66 | 9.1, 8.7 | 88 (5.3%), 239 (4.3%) |
| and still sleeps on every fourth turn | 63, 60 | 8.8, 10.6 | 27 (2.1%), 107 (7.4%) |
| only a loop that is 80% busy yields | 57, 57 | 8.5, 8.1 | 30 (0.9%), 17 (0.8%) |
| a pace of 1,100 µs, and not 800 | 53, 53 | 9.5, 9.8 | 19 (0.2%), 30 (0.7%) |
| all loops turn at the same moments, by the machine's clock | 59, 58 | 7.6, 7.5 | 36 (0.5%), 28 (0.8%) |
| four entries in flight, and not two | 60, 59 | 7.8, 8.4 | 19 (1.2%), 37 (2.1%) |
| an overloaded loop lends, though few cores are idle | 59, 68 | 7.8, 8.4 | 16 (0.1%), 30 (1.0%) |
| the heap in huge pages | 56, 56 | 7.7, 8.5 | 37 (0.2%), 25 (0.8%) |
| five nodes | 51, 52 | 108, 78 | behind, at 138,000 |
| workers at niceness 10, and not in `SCHED_IDLE` | 55, 56 | 19.5, 12.8 | 2,370 (1.2%), 35 (0.2%) |
| workers in `SCHED_BATCH` | 57, 55 | 13.7, 12.0 | 41 (0.6%), 38 (0.4%) |
| the same, with loops that yield | 60, 60 | 8.3, 7.0 | 28 (1.6%), 15 (0.3%) |

The likeliest of those then ran for 8 s, offered 180,000. Unchanged, the p99 was 20 (0.1%) and 116 (2.0%). Lending had 26 (0.2%) and 53 (1.3%). Huge pages, common moments and yielding together had 44 (0.9%) and 114 (1.3%).
`SCHED_BATCH` with yielding had 159 (0.4%), and fell behind in its other three runs at 180,000 or 195,000. Offered 195,000, a pace of 1,100 µs with huge pages and common moments kept up, at 33 (0.3%) and 159 (1.3%).

**No option moves the tail as much as 1% of stolen CPU does,** so none was kept. The driver's own scan of `/proc` may have lengthened the tails in the first two tables. A profile of 38 s, with tasks, found no long stretch in any one function of a loop's own code.

## Tasks, and why a process with many of them stalled

With 100 tasks to a process and PGO, loops that never rest did 204 and 261 thousand a second flat out, and 248 and 271 with four entries in flight and huge pages too. Unchanged they did 209 and 217. A rest is for the sake of many
processes, so the missing rule seemed to be that a crowd is counted in processes, and not in connections. That is "Count a crowd of workers by their processes". It ran in a plain build, with 8 million bins, for 4 s, and at most 1.1% was stolen.

| | by connections | by processes |
| --- | --- | --- |
| 100 tasks, flat out: thousands a second | 179, 188, 181 | 180, 195, 188 |
| 300 tasks, flat out | 200, 206, 209 | 200, 204, 213 |
| 100 tasks, offered 170,000: median; p99, ms | 15; 95, 43, 42 | 6; 24, 31, 340 |
| 300 tasks, offered 140,000: p99, ms | 21, 58, 292 | 23, 258, 68 |
| **300 tasks, offered 60,000: p99, ms** | **15, 13, 10** | **108, 122, 86** |
| its node µs | 91, 88, 86 | 160, 160, 160 |

It was reverted. But it names a cause that had been unknown: **release 0.4's stall with many tasks came from its spinning loops,** since it returns when they do. Probably a busy process then shares a core with a loop,
though over half of the machine is idle. That last step was not traced. At 140,000 the busiest process of 300 tasks has about a whole core of work, by arithmetic, so that row measures the worker.

## What stands in the way of 200,000

Offered 180,000, static workers take 81 µs a commit and nodes 56, and 19% of the machine is idle. At 200,000 that leaves about a tenth, and workers then queue for cores. The skeleton takes 81 µs for both, so this is 1.7 times the limit.

- **A wake costs a static worker about 48 µs, and the skeleton's about 23.** The profile is flat, and the largest samples are first touches of a page, such as the return from `epoll_wait` or the first `malloc`.
- **Ringing the bell costs the node 13 µs a commit,** nearly all in the kernel as it wakes the worker.
- **The busiest loop is 86% full.** Lending relieves it, but costs the CPU that the workers lack.

A design that wakes a worker less often than once for each answer and each arrival would change this. No setting of the present one does.
