# The figures of 0.5 on one machine

These are all the runs behind [the performance page](../docs/performance.md). They ran in this order within half an hour, on one virtual machine with 32 cores of an AMD EPYC (family 25, model 1).
The commit is `997f1387`, built with `scripts/pgo`, and `scripts/figures` has the flags. A p99 is given for the worst kind but claims, and then for claims. *Stolen* is the seconds of CPU that
the machine's host took during a run, set-up included. Every answer was right. One run failed its check of wakeups.

## The main job

Each run had 30 million bins and 2,400 unrelated workers, and took 30 s. Those marked † ran under `scripts/time-spent`, whose samples may lengthen the tail, and their stolen time is of the load alone.

| workers | offered | committed | median, ms | p99s, ms | node µs | worker µs | stolen |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| processes † | flat out | 89,271 | 20 | 58, 48 | 67 | 93 | **326** |
| processes | 120,000 | 120,473 | 29 | 426, 11,338; **29 late wakeups** | 62 | 99 | **265** |
| processes | 90,000 | 90,036 | 5.1 | 9.4, 7.1 | 70 | 92 | 0.3 |
| | | 90,072 | 5.1 | 9.1, 7.0 | 70 | 92 | 0.5 |
| | | 89,933 | 5.0 | 9.1, 6.9 | 69 | 93 | 0.6 |
| 100 tasks to a process | flat out | 222,716 | 8.1 | 18.5, 12.8 | 50 | 34 | 1.8 |
| processes, built without a profile | 60,000 | 59,988 | 4.6 | 8.0, 6.2 | 86 | 132 | 0.3 |
| | | 59,940 | 4.9 | 10.0, 7.5 | 92 | 140 | 5.4 |
| | | 59,878 | 5.1 | 12.3, 9.2 | 93 | 140 | 15 |
| 100 tasks | 180,000 | 179,978 | 9.0 | 26, 17 | 62 | 52 | 6.7 |
| 100 tasks | 170,000 | 169,976 | 8.2 | 19.4, 13.4 | 63 | 53 | 3.9 |
| | | 169,961 | 8.0 | 17.8, 12.4 | 62 | 53 | 1.9 |
| | | 169,746 | 7.8 | 17.7, 12.3 | 64 | 53 | 2.6 |
| processes † | 200,000 | 199,234 | 13 | 124, 784 | 47 | 90 | 0.9 |
| 300 tasks | 150,000 | 150,104 | 6.5 | 83, 49 | 41 | 40 | 0.3 |
| 300 tasks | 120,000 | 120,047 | 6.0 | 57, 36 | 47 | 43 | 0.3 |
| 300 tasks | 90,000 | 90,000 | 5.2 | 26, 15 | 57 | 45 | 0.4 |

**The search for the steady rate went wrong.** It took its first rate from the flat-out run, and only went down. The host took a third of the machine for the first two minutes, so the search settled at 90,000,
where the p99 is under half of the limit. The search for workers without a profile began below that. Both figures are therefore lower bounds. `0baedef0` had [14 ms at 130,000, and 37 ms or more at 160,000](where-the-time-goes.md).
A search should repeat a run that loses so much CPU, and go up again after an easy one.

**A second search** ran 20 minutes later, on another machine of that kind. It built `37818888`, which differs only in how a node learns who a local worker is, and in dropping an index. These are all its runs, in order.

| workers | offered | committed | median, ms | p99s, ms | node µs | worker µs | stolen |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| processes | flat out | 186,338 | 9.3 | 20, 15 | 50 | 64 | 28 |
| | 150,000 | 150,104 | 6.6 | 12.6, 9.1 | 56 | 88 | 0.6 |
| | 160,000 | 159,941 | 8.4 | 23.7, 14.8 | 59 | 93 | 15 |
| | **150,000** | 149,796 | 6.9 | 13.6, 9.8 | 58 | 91 | 2.8 |
| | | 149,856 | 6.9 | 13.5, 9.5 | 58 | 92 | 1.0 |
| | | 150,176 | 6.9 | 13.4, 9.6 | 58 | 92 | 1.7 |
| | flat out | 190,615 | 9.2 | 19.8, 14.8 | 49 | 62 | 25 |
| | flat out | 207,280 | 8.4 | 17.4, 12.6 | 47 | 60 | 1.0 |

So processes hold 150,000. The quiet run flat out matches `0baedef0`'s 204,670, so the later changes neither gained nor cost the main job anything that shows.

**With 300 tasks to a process the tail is still long,** on a quiet machine, and at rates that 100 tasks hold. [One process then has about a core of work](last-trials-on-32-cores.md#tasks-and-why-a-process-with-many-of-them-stalled) at 140,000. The tail at 90,000 was not traced.

## The limit and the peers

| one pass | flat out | its p99s, ms | servers' µs; workers' | within 20 ms | other steady rates, and their worst p99 |
| --- | ---: | --- | --- | ---: | --- |
| the skeleton, 6 s | 326,586 | 14, 6 | 26; 18 | | 200,000: 52 ms, at 75 µs in all |
| the same with 100 tasks to a process | 545,392 | 6, 3 | 15; 6 | | |
| PostgreSQL 18.6, pipelined on 16 connections, 4 s | 92,527 | 44, 165 | 136; 16 | 64,799 | 71,000: 25 ms; 78,000: 1,010 |
| Valkey 9.1.0, with two replicas, 4 s | 96,509 | 45, 115 | 20; 16 | 41,749 | 50,000: 23 ms; 67,000: 31 |

Under a second was stolen in all. The peers had 3 million bins, and no checkpoint fell in a run. The skeleton itself missed 20 ms at 200,000, here and in the earlier series, with half of the machine idle. That was not traced.

## The other runs

Each is one run. `dispatch` had 3 million bins and took 8 s, but for the kill, which had 30 million and took 15 s. The rest took 4 s.

| | offered | committed | p99s, ms | also | stolen |
| --- | ---: | ---: | --- | --- | ---: |
| `--real` | flat out | 98,355 | 45, 87 | the slowest write of the setting took 78 ms | 0.3 |
| | 80,000 | 80,136 | 52, 69 | 38 ms | 0.4 |
| | 40,000 | 39,881 | 24, 25 | 27 ms | 0.2 |
| | 20,000 | 19,986 | 20.0, 16.5 | 19 ms | 0.2 |
| | 20,000 | 20,061 | 21.1, 20.6 | 18 ms | 0.3 |
| `joined`, 3 nodes on 8 cores | flat out | 41,649 | 28 | | 0.0 |
| `--plain` | flat out | 26,128 | 1,090, 247 | 457 µs in nodes, and 428 in workers | 3.9 |
| | 20,000 | 19,708 | 1,949, 342 | | **31** |
| `jobs` | flat out | 40,245 jobs | 88 | | 0.2 |
| `orders`, Rust | flat out | 511 | 828, 7 | | 0.1 |
| with `--partition --only` | flat out | 6,326 | 40, 18 | | 0.1 |
| | 4,428 | 4,321 | 17, 8 | | 0.1 |
| on PostgreSQL | 8 open; 16 | 1,261; 1,234 | 30, 5; 124, 5 | | 0.1 |
| `orders`, Python | flat out | 469 | 984, 8 | | 0.0 |
| with `--partition --only` | flat out | 4,769 | 49, 16 | | 0.5 |
| | 3,338 | 3,297 | 96, 11 | | 0.1 |
| on PostgreSQL | 8 open; 16 | 1,073; 1,220 | 31, 5; 103, 6 | | 0.1 |
| a kill at 10 s | 100,000 | 100,008 | 13, 9 | failover in 62 ms, and others' p99 76 ms | 0.3 |
| `transfer`, one worker | flat out | 1,107 | 1.5 | | 0.0 |
| `hot --kind var` | flat out | 258,644 | 30 | | 0.3 |
| `hot --kind queue` | flat out | 116,771 takes | 33 | | 0.2 |
| `hot --classic` | flat out | 8,314 | 734 | | 0.1 |

`--real` has a p99 of 20 ms even at 20,000, which is about its slowest write of the setting. So [that write](writing-a-setting.md) is the likely bound there, and not CPU.
[The busiest SKU](busy-sku.md) has what binds `orders` and `joined`. The tails of `--plain`, of Python's steady load and of the kill, and the rate of `jobs`, were not traced in these runs.

## Beside `0baedef0`

Plain release builds took turns, with 8 nodes, a million bins and 2,400 forked workers, flat out. `dispatch` took 5 s, `jobs` 4 s and `values` 2 s. **Time ran out in the second of three rounds.** Stolen seconds are in brackets.

| | `0baedef0` | `997f1387` |
| --- | --- | --- |
| `dispatch`, thousands a second | 161 (0.7), 163 (0.3) | 156 (6.7), 144 (10.3) |
| `--real` | 85 (0.3), 90 (0.2) | 83 (1.3), 83 (0.5) |
| its claims' p99, ms | 225, 219 | 366, 212 |
| `jobs`, thousands of jobs | 29.6 (0.1), 31.9 (0.1) | 32.7 (0.1), 26.9 (0.2) |
| values of 1 KB a second | 8,188; 8,776 | 8,410 |
| of 300 KB | 812; 918 | 1,028 |
| of 1 MB | 320; 343 | 348 |

The later commit was slower in both pairs of `dispatch`, by 3 and 12%, but only its runs lost much CPU. It was also slower in both pairs of `--real`, by 2 and 7%. So few runs neither show a loss nor rule one out.
