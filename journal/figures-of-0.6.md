# The figures of 0.6 on one machine

These are all the runs behind [the performance page](../docs/performance.md)'s figures for one machine. They ran within 22 minutes, on one virtual machine with 32 cores of an AMD EPYC (family 25, model 1).
An idle flush there took 0.10 to 0.17 ms. Release 0.6 is `b1398eb6`, and 0.5 is `0baedef0`. Each was built by its own `scripts/pgo`, both at once, and 0.6's script has one more training run.

A p99 is given for the worst kind but claims, and then for claims. *Stolen* is the seconds of CPU that the machine's host took during a run, set-up included.
Every run passed its checks, but for one that fell behind its offered rate.

## Beside 0.5

Each build made the three runs below in turn, 0.5 first, for three rounds. The runs of the later sections came between those turns.
All are `tessel bench dispatch --hosts 8 --workers 2400 --unrelated`.

**At 150,000 a second** (`--bins 30000000 --seconds 30 --rate 150000`):

| release | round | committed | median, ms | p99s, ms | node µs | worker µs | stolen |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| 0.5 | 1 | 149,735 | 7.7 | 22.8, 14.0 | 62.1 | 103 | 4.0 |
| | 2 | 149,756 | 8.5 | 41.5, 21.8 | 62.1 | 103 | **14.0** |
| | 3 | 149,950 | 7.7 | 19.4, 12.6 | 61.5 | 101 | 5.9 |
| 0.6 | 1 | 149,954 | 7.9 | 22.7, 14.2 | 62.1 | 102 | 4.4 |
| | 2 | 150,140 | 8.0 | 20.7, 13.0 | 62.8 | 103 | 3.1 |
| | 3 | 149,874 | 8.4 | 31.6, 18.3 | 62.9 | 103 | 6.8 |

The median p99 is the same, so the target of "no worse" is met. **Neither release held 150,000 within 20 ms here,** though 0.5 had [13 to 14 ms on a machine that lost less CPU](figures-of-0.5.md#the-main-job).
No lower rate was tried, so these runs give no rate that 0.6 holds.

**Flat out** (`--bins 30000000 --seconds 30`):

| release | round | committed | median, ms | p99s, ms | node µs | worker µs | stolen |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| 0.5 | 1 | 198,834 | 8.8 | 18.8, 13.7 | 49.2 | 68.1 | 3.9 |
| | 2 | 198,072 | 8.8 | 18.9, 14.0 | 49.6 | 69.1 | 3.2 |
| | 3 | 202,016 | 8.7 | 18.7, 13.7 | 48.6 | 67.7 | 1.5 |
| 0.6 | 1 | 186,930 | 9.2 | 20.5, 15.2 | 51.0 | 70.3 | **15.4** |
| | 2 | 196,791 | 8.7 | 18.8, 13.8 | 49.5 | 67.8 | 2.7 |
| | 3 | 183,424 | 9.1 | 20.9, 15.5 | 52.8 | 72.0 | 4.7 |

**0.6 was slower in every round, by 6, 1 and 9%, so the target of "no worse" is missed.** Its median is 6% lower, with 4% more of the nodes' CPU for a commit.
Stolen CPU may explain the first round, but the third lost little. The second round, and the equal cost at 150,000, speak against a fixed cost in each commit. The cause was not traced.

**With the busiest node killed** (`--bins 3000000 --seconds 12 --rate 100000 --kill-at 6`):

| release | round | committed | failover, ms | others' p99 meanwhile, ms | the whole run's p99s, ms | node µs | worker µs | stolen |
| --- | ---: | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| 0.5 | 1 | 99,782 | 63 | 79 | 27.1, 11.7 | 65.8 | 103 | 0.3 |
| | 2 | 100,013 | 71 | 83 | 29.0, 12.4 | 66.2 | 104 | 0.5 |
| | 3 | 99,888 | 85 | 101 | 37.6, 17.5 | 66.3 | 103 | 0.9 |
| 0.6 | 1 | 99,781 | 49 | 78 | 28.4, 12.8 | 69.8 | 109 | 6.7 |
| | 2 | 100,018 | 46 | 51 | 25.3, 10.8 | 66.1 | 102 | 0.6 |
| | 3 | 100,082 | 34 | 43 | 25.0, 10.3 | 65.8 | 101 | 0.3 |

The median failover fell from 71 to 46 ms, and the others' p99 from 83 to 51. **That misses this release's target of 30 ms,** and the older one of 20.

## The other runs of 0.6

Each is one run, with the flags of `scripts/figures`. The main job had 30 million bins and took 30 s.

| workers | offered | committed | median, ms | p99s, ms | node µs | worker µs | stolen |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| processes | 200,000 | 198,195 | 17.7 | 301, 17,236; **its backlog grew** | 48.0 | 92.6 | 2.6 |
| 100 tasks to a process | flat out | 210,855 | 8.5 | 19.4, 13.5 | 54.9 | 37.3 | 1.6 |
| | 170,000 | 169,836 | 8.8 | 20.2, 13.7 | 64.4 | 55.4 | 6.5 |

Below, `dispatch` had 3 million bins and took 8 s, and the rest took 4 s. The last column is [0.5 on another machine](figures-of-0.5.md#the-other-runs), so it is only a rough guide.

| | offered | committed | p99s, ms | also | stolen | 0.5's rate; its p99s |
| --- | ---: | ---: | --- | --- | ---: | --- |
| `--real` | flat out | 93,472 | 65, 108 | the slowest write of the setting took 123 ms | 0.2 | 98,355; 45, 87 |
| | 80,000 | 79,842 | 93, 157 | 53 ms | 5.4 | 80,136; 52, 69 |
| | 20,000 | 19,948 | 20.1, 18.0 | 20 ms | 0.3 | 19,986; 20.0, 16.5 |
| `--plain` | flat out | 25,300 | 1,010, 131 | 475 µs in nodes, and 453 in workers | 1.8 | 26,128; 1,090, 247 |
| | 20,000 | 20,004 | 592, 33 | | 0.3 | 19,708; 1,949, 342 |
| `jobs` | flat out | 38,728 jobs | 110 | | 0.3 | 40,245; 88 |
| `joined`, 3 nodes | flat out | 46,136 | 25 | | 0.0 | 41,649 on 8 cores; 28 |
| `orders`, Rust | flat out | 562 | 792, 7 | | 0.0 | 511; 828, 7 |
| with `--partition --only` | flat out | 6,484 | 40, 18 | | 0.0 | 6,326; 40, 18 |
| `transfer`, one worker | flat out | 1,143 | 1.5 | a median of 0.87 ms | 0.0 | 1,107; 1.5 |
| `hot --kind var` | flat out | 254,546 | 28 | | 0.1 | 258,644; 30 |
| `hot --kind queue` | flat out | 116,139 takes | 31 | | 0.2 | 116,771; 33 |
| `hot --classic` | flat out | 7,548 | 774 | | 0.1 | 8,314; 734 |

Several are worse than 0.5's: the tails of `--real` and `jobs`, the rates of tasks and of `hot --classic`, and the claims at 200,000, whose p99 was 784 ms.
Single runs on two machines neither show a loss nor rule one out. `--real` most needs to be run in turn with 0.5.

## PostgreSQL

PostgreSQL 18.6 ran the main job once on the same machine, with 3 million bins and runs of 4 s. It had two standbys, of which one had to flush, and took batches of calls on 32 connections.
Trials of 2 s with 16, 32 and 64 connections did 71,000, 77,000 and 68,000 a second. In all, 1.1 s were stolen.

Flat out it did 92,421 a second, with p99s of 50 and 172 ms, at 186 µs of the servers' CPU and 18 of the workers'.
Steady loads of 64,000, 32,000, 48,000 and 56,836 had a worst p99 of 29, 12, 16 and 19 ms.

## Not measured

Time ran out before Valkey, steady loads below 150,000, repeats of the run with tasks at 170,000, and 300 tasks to a process. The Python package was not built in time, so `orders` ran only from Rust.
Workers without a profile, `values`, `orders` at a steady rate or on PostgreSQL, the skeleton, the clients' CPU and the adding of an index were not run either.
