# What the fixes of 0.5 cost

`3eb9b55d`, which is release 0.4, and `23d4e69a` ran alternately, three times each, on one machine of 32 cores, in release builds. The command was
`tessel bench dispatch --nodes 8 --workers 2400 --bins 3000000 --unrelated --seconds 8`, then the same with `--real`, and then
`tessel bench jobs --nodes 8 --workers 5000 --unrelated --seconds 5`. All ran flat out, and every check passed. The runs are in their order.

| | 0.4 | with the fixes |
| --- | --- | --- |
| `dispatch`, thousands a second | 109, 112, 122 | 142, 132, 132 |
| p99 of the worst kind but claims, ms | 127, 123, 116 | 27, 32, 31 |
| p99 of claims, ms | 23, 21, 17 | 20, 24, 22 |
| µs of a node's CPU for a commit | 87, 82, 77 | 67, 70, 72 |
| `--real`, thousands a second | 61, 61, 63 | 70, 69, 58 |
| p99 of the worst kind but claims, ms | 319, 229, 291 | 280, 200, 281 |
| p99 of claims, ms | 460, 965, 586 | 959, 819, 883 |
| `jobs`, thousands of commits a second | 58, 52, 50 | 49, 58, 55 |
| p99 of all calls, ms | 125, 144, 132 | 144, 131, 141 |
| seconds for which the CPUs waited for the machine's host, of about 1,000 used | 1, 14, 2 | 1, 12, 3 |

The gain in `dispatch` is that of [late votes](order-of-jobs.md#what-it-gained). The rates of `--real` and `jobs` differ by less than the noise. The median p99 of claims in `--real`
rose by half, within 0.4's range, and was not traced.

## Large values, and ordinary programs

Release 0.4 with the new benchmarks added (`c9da8c1e` and `75d693be`) and `04403637` ran in the same way. The CPUs waited under 0.2 s in each round, and every check passed.
The commands were `tessel bench values --bytes N --content text --seconds 2`, `joined --nodes 8 --workers 16 --seconds 3` and `orders --nodes 8 --seconds 3`, in Rust.

| | 0.4 | with the fixes |
| --- | --- | --- |
| texts of 1 KB, calls a second | 8,989; 7,621; 6,746 | 8,439; 8,165; 8,884 |
| of 300 KB | 577; 564; 568 | 985; 955; 1,103 |
| of 1 MB | 267; 310; 329 | 323; 376; 387 |
| `joined`, thousands a second | 41; 37; 38 | 37; 40; 44 |
| its p99, ms | 197; 236; 213 | 222; 204; 189 |
| `orders`, orders a second | 395; 357; 418 | 365; 413; 342 |
| its p99, ms | 936; 1,020; 964 | 1,166; 899; 1,159 |

`orders` shows the cliff that it was written to show. The runs with random bytes failed on a mistake in their command line, so those have been timed only [on a busy machine](preloading.md).

## Two losses that were traced

Timing `4db7727c` against `98336dc5` showed two losses. Neither led to a change of the code.

### A worker's CPU for values of 300 KB

In `tessel bench values --bytes 300000 --seconds 2 --warm-up 1`, a worker's CPU for a commit had gone from about 970 to 1,790 µs. That repeats: on a quiet machine of 32 cores,
`98336dc5` took 1,068, 1,082 and 936 µs, and `01761483` took 1,835, 1,826 and 2,073 µs, at 859, 858 and 1,060 calls a second against 806, 840 and 693.

The first guess was one more copy of the value, from the changes to the worker's short path. It was wrong: `perf` counts as many samples in `memmove` for a commit as before. What grew
is page faults, 3.3 times for a commit, and the unmapping of pages, with `brk` among the calls. A worker uses glibc's allocator, which gives the top of its heap back when enough of it is free,
so the next call faults the same pages in again. Whether that happens depends on the size of the values and on what else lies in the heap.

These runs alternated on 8 cores of a busy machine, and show a worker's µs for a commit. Up to 0.6 s of CPU was stolen in a run, but 1.1 to 2.2 s in those marked \*. It was not metered in the first row, nor in the first runs of the next three.
The later build is the one that `scripts/test` made, and the first row ran under `perf`. Trimming was turned off with `GLIBC_TUNABLES=glibc.malloc.trim_threshold=67108864:glibc.malloc.mmap_threshold=16777216`.

| | `98336dc5` | later |
| --- | --- | --- |
| 300 KB | 1,010; 998; 869 | 1,671; 1,818; 1,961 |
| 300 KB, without trimming | 818; 920; 1,064\* | 802; 759; 948\* |
| 200 KB | 1,208; 1,420; 1,286\* | 1,088; 1,245; 1,175 |
| 450 KB | 2,834; 2,902; 2,861 | 2,663; 3,075\*; 3,160 |
| 250 KB, then 350 KB, once each | 1,487; 2,270 | 1,675; 2,194 |

Without trimming the loss is gone, and at the sizes on either side both builds pay 5 to 7 µs for a KB. So the old build was lucky at 300 KB, where it paid 3. Which commit moved the heap was not looked for.

The cost is real all the same: over half of a worker's CPU at 300 KB. Calling `mallopt` was rejected, because a library should not tune its program's allocator, and doing so in the benchmark alone would hide
what users pay. Keeping a link's large buffers for a while, instead of shrinking the outgoing one to 64 KiB after each message, may remove it, at a price in the memory of idle workers. That was not tried.

### The rate of `dispatch`

`tessel bench dispatch --nodes 8 --workers 2400 --bins 1000000 --unrelated --seconds 5 --warm-up 1` had made 131, 131 and 95 thousand a second before, and 119, 109 and 112 after, with CPU stolen in
the third of the former and the last two of the latter. `98336dc5` and `01761483` then ran in three alternating rounds on 32 cores. Each round was a plain run and one under `perf record -a -e cpu-clock`, and every run passed.

| | `98336dc5` | `01761483` |
| --- | --- | --- |
| plain, thousands a second | 134, 121, 126 | 111, 123, 140 |
| seconds of CPU stolen | 0.2, 2.1, 1.8 | 14.2, 2.4, 0.3 |
| µs of a node's CPU for a commit | 71, 78, 75 | 80, 77, 67 |
| µs of a worker's | 111, 118, 114 | 116, 110, 97 |
| under `perf`, thousands a second | 126, 117, 125 | 113, 120, 109 |
| seconds of CPU stolen | 0.6, 2.2, 1.7 | 7.0, 2.0, 3.1 |
| µs of a node's CPU for a commit | 75, 80, 76 | 81, 79, 86 |

No loss was found. The median of all six runs fell from 125 to 116 thousand, but the rate follows the stolen CPU, of which the later build had more: with next to none the two made 134 and 140 thousand,
and with about 2 s they made 117 to 126 and 120 to 123. So few runs cannot rule out a loss of a few percent.

In the profiles the nodes' main threads took 52.6 µs for a commit before and 56.7 after. That is 8% more, but the threads that ring workers rose by 7% and those that write the log by 14%, and no function of a node
gained over 0.25 µs, except by inlining. Of the suspects, the audit of a request takes 0.08 µs, `Node::handle_worker` gained 0.18 µs and `Workers::note_calls` 0.09 µs, which is under 1% of a node's CPU in all.
The retry budget, reminders, `seek_decisions` and `written_copies` were not among the 24 functions that changed most, the last of which changed by 0.07 µs. No suspect was switched off by itself,
so an effect on waiting, such as that of `expects_input`, would show only in the rates above.

## The cliffs, on 32 cores

`98336dc5` and `4db7727c` took turns three times in plain release builds, with 8 nodes, a million bins and 2,400 unrelated workers, for 5 s. The CPUs waited for the machine's host for 44, 20 and 134 s
in the old build's rounds, and for 42, 120 and 226 s in the new one's, of about 1,350 s used. So only large differences count. A p99 is that of the worst kind, claims included.

| | `98336dc5` | `4db7727c` |
| --- | --- | --- |
| `dispatch` flat out, thousands a second | 131, 131, 95 | 119, 109, 112 |
| offered 100,000: p99, ms | 26, 196, behind | 17, behind, behind |
| 300 tasks to a process at 60,000: p99, ms | 61, 76, 78 | **11, 22, 27** |
| `--real` flat out, thousands a second | 49, 74, 55 | 77, 62, 56 |
| its claims' p99, ms | 773, 895, 1,109 | **275, 343, 243** |
| its slowest write of the setting, ms | 581, 486, 850 | **150, 227, 155** |
| `--real` at 50,000: p99, ms | 108, 65, 264 | 140, 281, 283 |
| its slowest write of the setting, ms | 111, 63, 467 | 134, 142, 62 |
| `jobs`, thousands of commits a second | 45, 44, 55 | 48, 60, 45 |
| `joined` with 16 workers, thousands a second | 33, 29, 36 | 35, 35, 40 |
| values of 1 KB a second | 7,252; 6,867; 7,828 | 7,477; 6,400; 8,199 |
| of 300 KB | 912; 843; 1,034 | 850; 696; 894 |
| of 1 MB | 329, 310, 352 | 319, 268, 322 |

The stall with many tasks is much shorter, though no change was aimed at it that had helped on 8 cores. Which one did it is not known.
`--real` at 50,000 was worse in all three rounds, and that is **not traced**. One suspect is that a node now spins for two seconds after any long wait for a lock.

## Lending, and the other changes for speed

These ran on 32 cores of an AMD EPYC (family 25, model 1) whose host was busy. **The brackets give the seconds of CPU stolen during a run**, set-up included, and the rates follow them closely.
So only large differences count. The runs alternated, and are in their order. A p99 is that of the worst kind, claims included. A run that is "behind" failed, because its backlog grew
or a worker stayed parked for a second beside a job. All other runs passed every check.

### With and without lending

`a8e88a55` was built with `scripts/pgo`, and ran `tessel bench dispatch --unrelated --nodes 8 --workers 2400 --bins 3000000 --seconds 5 --warm-up 2`. "Tasks" adds `--workers-per-process 100`.
The last two rows ran under `taskset -c 0-3`, with 3 nodes, 300 workers and 300,000 bins. This commit lent whether or not cores were idle.

| | as shipped | `TESSEL_LENDING=never` |
| --- | --- | --- |
| processes flat out, thousands a second | 163 (21), 178 (26), 99 (65) | 170 (13), 157 (18), 122 (60) |
| p99, ms | 28, 30, 50 | 24, 34, 40 |
| µs of a node's CPU for a commit | 66, 61, 79 | 53, 55, 60 |
| tasks flat out, thousands a second | 199 (5), 183 (23), 138 (52) | 185 (14), 141 (32), 145 (42) |
| p99, ms | 23, 28, 36 | 27, 37, 32 |
| µs of a node's CPU for a commit | 55, 57, 66 | 45, 57, 56 |
| processes offered 160,000: p99, ms | 123 (15), behind (18), behind (37) | 60 (4), 111 (14), 15.5 (0.5) |
| tasks offered 200,000: p99, ms | behind (58), 63 (3.5), 41 (0.7) | behind (80), behind (42), behind (23) |
| `--plain` flat out, thousands a second | 26 (3.7) | 28 (0.3) |
| `--real` flat out, thousands a second | 107 (0.4) | 95 (1.7) |
| 4 cores flat out, thousands a second | 24.9 (0.2) | 28.1 (0.1) |
| µs of a node's CPU for a commit | 47 | 39 |

Lending shows no gain with processes. In one quiet pair each, it gained 13% with `--real` and lost 12% on 4 cores, which led to `8b052790`. No run with tasks and without lending was quiet, so their gain is not proved here.
One run with processes under `setarch -R` made 211,000 a second (2.2), with 58 µs of a worker's CPU for a commit against 68 to 85. No run without it was as quiet, so that is only a lead.

### Against the build before these changes

Plain release builds ran the same `dispatch` with a million bins and `--warm-up 1`, `jobs --unrelated --nodes 8 --workers 2400 --seconds 3 --warm-up 1`, and `values --bytes N --seconds 2 --warm-up 1`.
Time ran out in the third round.

| | `85f0528a` | `86f85962` |
| --- | --- | --- |
| `dispatch` flat out, thousands a second | 47 (177), 73 (143), 134 (39) | 117 (50), 87 (65), 128 (34) |
| `--real` flat out, thousands a second | 57 (83), 51 (77), 65 (45) | 35 (133), 68 (122), 68 (34) |
| `--real` at 50,000: p99, ms | 191 (57), 82 (31) | behind (251), behind (100) |
| `jobs`, thousands of commits a second | 43 (31), 57 (1.7) | 45 (17), 56 (5.9) |
| values of 1 KB a second | 5,148 (1.8); 7,547 (0.2) | 4,126 (1.8); 7,157 (0.1) |
| of 300 KB | 826 (0.5); 732 (1.6) | 781 (0.5); 680 (1.7) |
| of 1 MB | 250 (1.3); 293 (2.4) | 330 (0.0); 230 (4.7) |

`--real` at 50,000 and the values of 1 KB looked like losses, so they ran again, against `d19d1e99`, which lends only while cores are idle. The host was quiet then: at most 0.6 s was stolen in a run. Every check passed.

| | `85f0528a` | `d19d1e99` |
| --- | --- | --- |
| `--real` at 50,000: p99, ms | 53, 54, 54 | 50, 44, 46 |
| values of 1 KB a second | 8,601; 8,382; 7,581 | 8,646; 7,712; 7,201 |
| of 300 KB | 950 | 910 |
| of 1 MB | 351 | 378 |
| `jobs`, thousands of commits a second | 55 | 60 |
| `dispatch` flat out, thousands a second | 143 | 154 |
| its p99, ms | 31 | 36 |
| the same under `setarch -R`, thousands a second | | 166 |
| µs of a worker's CPU for a commit | 97 | 99, and 79 under `setarch -R` |
| 4 cores flat out, thousands a second | | 28.5, 28.2 |
| the same with `TESSEL_LENDING=never` | | 29.4, 28.7 |

No rate fell by a tenth. Values of 1 KB were slower in four of all five pairs, and those of 300 KB in all three, by 4 to 7%. Neither was traced. Since both the commit and the host changed, these runs do not say
whether the new build bears stolen CPU worse than the old. Turning off address randomisation again saved much of a worker's CPU, in one run.

The main job, with 30 million bins for 30 s, was not run on these commits. So they have no rate within 20 ms.
