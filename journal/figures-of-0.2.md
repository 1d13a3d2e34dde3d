# The figures of the commits before 0.2

This was the performance page of release 0.2, though none of its runs was of that release.
[The performance page](../docs/performance.md) has the current figures. When `0be3218e` itself was
measured, three of the claims below did not hold:

| claim | from | at `0be3218e` |
| --- | --- | --- |
| at least 5 times PostgreSQL, and twice Redis | `ea039de`, with a PostgreSQL that ran 60% faster on another machine | 3.5 and 1.8 times |
| later bug fixes cost 3 to 5% of the rate | [runs with 256 workers](bugs/README.md#one-file-for-each-bug) | 11% with 2,400 workers |
| a p99 of 48 ms at 200,000 a second on 80 machines | one run of `7ec88c0` | 147 ms at worst, on machines whose bare commit was slower too |

The mistake was to carry figures forward from older commits, with a correction that had been measured
under a lighter load.

Each row below names the commit that it measured. Every run kept three flushed replicas and checked
every answer, and no run found a wrong balance, or a lost or doubled job. A range covers two or three
runs of 5 or 6 s, and any other figure is one run. "p99" is that of the slowest kind of transaction.
`scripts/plot journal/plots` redraws the plots.

## The main job

| warehouse benchmark | commits a second | p99, ms | commit |
| --- | ---: | ---: | --- |
| one 32-core machine, 2,400 workers, steady load | 60,000 | 5.6 to 7.8 | `7ec88c0` |
| the same, as fast as it can | 101,000 to 129,000 | 94 to 225 | `7ec88c0` |
| 80 machines of 4 cores, 24,000 workers, for 3 minutes | 200,000 | 48 | `7ec88c0` |
| the same, offered 860,000 for a minute, with a node killed | 570,000 | calls queue | `6db8771` |

![Each second's p99 on 80 machines at 200,000 a second](plots/performance-fleet.svg)

## Targets that were missed

| run | target | measured | commit |
| --- | --- | --- | --- |
| `dispatch` at 200,000 a second, on 80 machines | p99 ≤ 20 ms | 48, and 87 on noisier machines; a bare commit's was 16.5 and 22 | `7ec88c0`, `6db8771` |
| the same, as the busiest machine loses power | other calls' p99 ≤ 50 ms | 113 | `6db8771` |
| ten calls a second, beside twice the capacity of `--skew global` | p99 ≤ 250 ms | 2,992 | `7ec88c0` |
| four times the capacity, on one machine | every wakeup within 1 s | 632 were late | `e0d36fe` |
| `dispatch --ordered` | ≥ 70% of the rate of `dispatch` | 12 to 16% | `eda5b15` |
| `dispatch --rush` at 50,000 a second | rush jobs' p99 ≤ 50 ms | 392 to 715, and other jobs pile up | `9711692` |
| `hot --kind queue --remote-hand`, 5,000 workers | ≥ 15,000 takes a second | 5,981 to 6,305 | `9711692` |
| `storm --commit`, 20,000 workers | other calls' p99 ≤ 10 ms or so | 103 to 260 | `9711692` |
| `dispatch` beside `churn` | p99 within 20% of its value alone | 7.4 ms alone, 13.4 beside it | about `424ca84` |
| `heap` of ten million variables, under light traffic | < 0.3 of a core in all | 1.77 | about `424ca84` |
| 1,000 nodes on 250 machines of 2 cores | 100,000 a second for 3 minutes | it kept up for 71 s, and was stopped before its checks | `d97899a` |

Flat out, one machine did 5% more to 16% less at `7ec88c0` than before overload control was replaced, and its
tail at a steady load was several times shorter. The journal has the causes, for
[overload](overload.md), [the tail](tail.md), [jobs](jobs.md) and
[reclaiming](reclaiming.md), and lists
[the misses that are not explained](bugs/README.md#not-explained).

## Targets that were met

These ran on one machine, with 8 nodes.

| run | target | measured | commit |
| --- | --- | --- | --- |
| a node is killed at 60,000 a second: its variables commit again | ≤ 600 ms | 48, which [may be too low](bugs/failover-time-counted-reads.md) | `7ec88c0` |
| the same: other calls' p99 meanwhile | ≤ 50 ms | 41 | `7ec88c0` |
| `hot --kind var`: 5,000 workers on one variable | ≥ 3,000 a second | 6,556 to 8,259 | `7ec88c0` |
| `hot --kind queue` | ≥ 3,000 a second | 6,311 to 7,592 takes | `7ec88c0` |
| `hot --kind bag` | ≥ 50,000 a second | 142,505 to 155,601 | `7ec88c0` |
| `hot --kind counter` | ≥ 100,000 a second | 205,119 to 231,495 | `7ec88c0` |
| `long`: 500 reads among short transactions | ≤ 5 attempts and 2 s | 2 attempts, 125 to 130 ms | `7ec88c0` |
| `transfer --workers 1024` | ≥ 9,000 a second | 14,601 to 16,496 | `7ec88c0` |
| `storm`: 20,000 workers parked on one variable | all rerun within 1,000 ms | 662 to 675 | `7ec88c0` |
| `dispatch --leases` | ≥ 70% of the rate of `dispatch` | over 100% | `9711692` |
| a lone node at 500 calls a second | < 0.25 of a core | 0.16 to 0.19; 0.35 each with three nodes | `7ec88c0` |
| `churn`: the longest time to reclaim | ≤ 300 s | 113 | about `424ca84` |
| `heap`: memory for each variable and replica | ≤ 160 bytes | 134 | about `424ca84` |

## Figures that have not been repeated

These plots, and the comparison below, are of commits from before overload control, replication and
reclaiming were replaced. Their workers were forked from one parent.

![The p99 against the rate offered, on one machine](plots/performance-load.svg)
![Node CPU a commit on 10, 20, 40 and 80 machines](plots/performance-scaling.svg)
![Each second's p99 while the busiest node is killed](plots/performance-failure.svg)
![Each second's p99 on 80 machines, as one loses power](plots/performance-power.svg)

## Beside PostgreSQL and Redis

![Transfers a second in Tessel, PostgreSQL and Redis](plots/performance-peers.svg)

At `ea039de` the targets, 5 times PostgreSQL 15 and twice Redis 7, were met. All three flush before they answer.
PostgreSQL takes row locks in key order and waits for one of two standbys, and Redis runs a Lua
script with no replica. Their clients use TCP and are not in this repository, while Tessel's use
shared memory. The same PostgreSQL set-up was 60% faster on another machine, so the comparison may
flatter Tessel.

## How far to trust these figures

- The single machine was a virtual one with 32 AMD EPYC cores, whose flushes took under 0.2 ms. Its
  host's other tenants matter: at 90,000 a second, two runs had p99s of 9 and 73 ms.
- The benchmark runs its workers at a lower priority than the nodes. At a steady load they were
  started separately. In the other runs they were mostly forked from one parent, which is cheaper.
- The journal has [the earlier figures](first-figures.md), and
  [the baseline](baseline.md).
