# The first full set of figures

This was the performance page until overload control, replication and reclaiming were replaced. It
keeps every run of commits `ea039de` and `31999dd`. [The performance page](../docs/performance.md)
has the current figures.

On one 32-core machine, with 8 nodes, three copies and 2,400 worker processes, `dispatch` commits
**100,000 transactions a second with every kind's p99 under 20 ms**, and about **189,000 a second at
most**. At 125,000 the p99 was 11 ms in one run and 39 in two, and one run at 50,000 had 39 too.
Offered 200,000 it falls behind, and in one such run some wakes were late. With its processes
[pinned to cores](#pinned-to-cores) it keeps up with 200,000, at a p99 of 77 to 182 ms. **The target
of 200,000 within 20 ms is missed**, by a factor of two in rate. That machine had its cores nearly
to itself: on another of the same size, with a lower claim on its host, two runs at 100,000 had a
p99 of 430 and 503 ms. [On 80 machines](#on-real-machines) it keeps up with 200,000 a second, and
misses the 20 ms there too.

[The benchmarks](../lab/bench/README.md) describes the workloads. A figure is the median of three
runs, with the range in brackets. They are of commit `31999dd`, built with `--profile production`,
and every such run is here. Those marked ◦ are of `ea039de`, on another machine. It differs only in
waking the last wave of parks 100 ms later, and in that its benchmark pinned `dispatch` by default.
No run found a wrong balance or a lost or doubled job. How the figures came to be is in
[the journal](README.md).

## The targets on one machine

| run | target | reached | |
| --- | --- | --- | --- |
| `dispatch` at 200,000/s, for 20 s and not the target's 60 | every kind's p99 ≤ 20 ms | 188,587/s (178,119 to 197,484), so calls wait 2.5 s and more, and the backlog check fails; one run had 14 late wakes | **missed** |
| the same, `--pinned` | the same | 199,800/s, with a p99 of 95 ms (77 to 182) | **missed** |
| the same, pinned, for 60 s ◦ | the same | 199,880/s (159,151 to 199,980), with a p99 of 184 ms (92 to 24,871) | **missed** |
| all of those | no collapse | never under 151,000 in any second, or 119,000 when the machine's host took a fifth of the CPU | met |
| memory a bin a copy, after 60 s ◦ | ≤ 64 bytes | 16 (16 to 22), though not every bin is touched; [38 when all are](node-cost.md) | met |
| claim p99 at half the top rate | ≤ 20 ms | 9.8 (8.9 to 11) at 100,000/s | met |
| a node killed at 90,000/s: its variables commit again | ≤ 600 ms | 50 (45 to 62) | met |
| the same: bystanders' p99 meanwhile | ≤ 50 ms | 42 (41 to 46) | met |
| the cost of TLS between nodes | < 10% | 1% slower, and twice 4% faster | met |
| `hot --kind var` ◦ | ≥ 3,000/s, ≤ 3 attempts | 9,068 (6,750 to 9,852), 2.0 attempts | met |
| `hot --kind queue` ◦ | ≥ 3,000/s, ≤ 3 attempts | 7,440 (6,866 to 7,975), 1.0 to 1.4 attempts; takes 4,015 (3,789 to 4,304) | met |
| `hot --kind bag` ◦ | ≥ 50,000/s | 176,913 (158,698 to 188,101); takes 71,358 | met |
| `hot --kind counter` ◦ | ≥ 100,000/s | 250,434 (244,757 to 275,687); takes 100,164 | met |
| `hot`, all four, 5,000 workers ◦ | no one starves | no one did | met |
| `long` ◦ | all commit, in ≤ 5 attempts and ≤ 2 s | 4 of 4 a run, in ≤ 2 attempts and 118 ms (102 to 124) | met |
| `long`: short ones' rate ◦ | ≥ 80% | 100% in each, but their p99 rises from 5 ms to 23 (23 to 39) | met |
| `transfer --workers 1024` ◦ | ≥ 9,000/s | 18,329 (17,980 to 18,614), with a p99 of 183 ms | met |
| the same, against fewer workers ◦ | ≥ 80% of the best | it is the best: 64 and 256 give 8,960 and 13,947 | met |
| `storm`: missed or spurious wakeups | none | none | met |
| `storm`: the last rerun | ≤ 1,000 ms | 602 (600 to 605) | met |
| `storm`: one write lets all go on | ≤ 300 ms | 87 (87 to 90) | met |
| `storm`: host messages a change | ≤ 1,600 | 1,286 | met |
| `storm`: bystanders' p99 | ≤ 2 times its quiet value | 1.89 times (1.75 to 1.91); `ea039de` had 1.67, 1.69 and **2.13** | met, narrowly |
| `churn` for 600 s † | ≥ 1,000,000 references a minute, none freed in use or leaked | 1,195,236, and none | met |
| the same: longest to reclaim † | ≤ 300 s | 223 s | met |
| the same: memory and disk † | level over the second half | +6% and -2% from the third quarter to the fourth | nearly: memory still rose |
| `dispatch` beside `churn` § | p99 within 20% | 6.7 ms alone and 11.4 beside it, at 88,000/s for 205 s | **missed** |
| `transfer --skew none` ◦ | ≥ 5 times PostgreSQL | 6.2 times (6.1 to 6.3) | met |
| `transfer --counters` ◦ | ≥ 2 times Redis Lua | 3.0 times (2.8 to 3.1) | met |
| loading 30 million bins ◦ | < 1 minute | under 10 ms, since untouched bins are not stored | met |
| restart with 4 million variables ◦ | < 5 s | 0.60 s (0.56 to 0.60) | met |
| a Rust worker's private memory ◦ | < 2 MiB | 0.45 (0.45 to 0.58) | met |
| a Python worker's transfers, on one node ◦ | 2,000/s | 2,597 (2,536 to 2,643) | met |
| a Python worker's peak memory ◦ | 15 MiB | 14.2 (14.2 to 14.3) | met |

† One run, of `ea039de`, on a machine shared with other work. § Not run on either commit. It is the
last of [four runs](reclaiming.md#what-it-costs-dispatch) of a build with added logging, from about
`455c4a6`, and nothing in it is pinned. The worst went from 5.9 ms to 158.

The restart is of a lone node, from `kill -9` until it commits, with 4 million written elements of
an array and a warm page cache. The Rust worker is [the examples' picker](../examples/picker.rs),
started afresh and not forked, and shares its code with a second one. The targets for many machines
cannot be judged on one: see [On real machines](#on-real-machines).

## Latency against load

| offered a second | committed | worst kind's p99 in each round, ms | claims' p99, ms | node CPU a commit, µs | CPU taken by the host in each round, % |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 50,000 | 49,893 | 39, 3.9, 4.4 | 6.4 (5.8 to 11) | 206 | 0.7, 0, 0 |
| 75,000 | 75,067 | 6.6, 4.5, 5.0 | 7.1 (6.4 to 9.0) | 143 | 0.8, 0, 0.1 |
| 90,000, with a node killed | 89,992 | 5.9, 5.8, 5.2 | 7.7 (7.1 to 8.1) | 117 | 0.2, 0.2, 0.1 |
| 100,000 | 100,120 | 8.0, 6.4, 8.0 | 9.8 (8.9 to 11) | 115 | 0.8, 0.1, 0.5 |
| the same, `--unrelated` ◦ | 100,105 | 24, 105, 21 | 22 (20 to 87) | 111 | 1.1, 3.5, 2.4 |
| 125,000 | 124,860 | 39, 11, 39 | 32 (12 to 43) | 96 | 1.7, 0.2, 1.3 |
| 200,000 | 188,587 | 2,503, 6,357, 5,009 | 12,993 (9,462 to 15,852) | 54 | 0.1, 5.2, 0.9 |

Runs last 10 s, but 20 s with the kill and at 200,000. All passed their checks but those at 200,000.
There **the backlog grew in all three, and in the second 14 wakes took over a second**. The 39 ms at
50,000 is not explained. Below the top rate much of a node's CPU is spent looking for work before it
sleeps.

### Pinned to cores

`--pinned` gives each node's loop a core, and keeps each worker on one of the others. That raises
the top rate, and lengthens the tail below it.

| offered a second | committed | worst kind's p99 in each round, ms | claims' p99, ms | node CPU a commit, µs | CPU taken by the host in each round, % |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 50,000 ◦ | 49,946 | 55, 35, 13 | 26 (12 to 36) | 200 | 0.2, 0.1, 0.2 |
| 75,000 ◦ | 75,108 | 65, 79, 58 | 39 (35 to 50) | 140 | 1.0, 0.4, 0.2 |
| 100,000 ◦ | 100,106 | 103, 38, 136 | 63 (29 to 64) | 106 | 1.7, 6.2, 0.4 |
| the same, with a node killed ◦ | 100,020 | 107, 159, 54 | 83 (31 to 118) | 103 | 18, 0.3, 0.1 |
| 125,000 ◦ | 124,892 | 159, 76, 168 | 77 (53 to 82) | 87 | 0.8, 3.6, 0.2 |
| 150,000 ◦ | 149,847 | 66, 60, 176 | 62 (49 to 87) | 72 | 3.9, 9.0, 0.7 |
| 175,000 ◦ | 174,614 | 67, 69, 184 | 96 (70 to 190) | 63 | 2.7, 6.9, 0.2 |
| 200,000 for 20 s | 199,800 | 182, 77, 95 | 111 (104 to 833) | 56 | 0.2, 2.1, 1.2 |
| 200,000 for 60 s ◦ | 199,880 | 24,871, 92, 184 | 107 (85 to 57,737) | 58 | 20, 2.0, 0.1 |

With the kill, failover took 60 to 99 ms and bystanders' p99 was 65 to 97, so pinned it misses the
targets for bystanders and for claims. All passed their checks. The slow run at 200,000 fell far
behind even so: the backlog check fails only a backlog whose lowest point rises in each third of the
run.

## Against the baseline

The baseline (`3d71beb`) is the first version that ran `dispatch`. All are built alike and run in a
closed loop. The rows marked ◦ ran in turn on one machine, and the other two on another.

| | commits a second | worst kind's p99, ms | claims' p99, ms | node CPU a commit, µs |
| --- | ---: | ---: | ---: | ---: |
| 2,400 workers: baseline ◦ | 40,280 (15,055 to 42,168) | 682 (407 to 1,962) | 309 (183 to 436) | 201 |
| now | 189,449 (168,526 to 189,880) | 48 (41 to 52) | 68 (63 to 78) | 65 |
| now, with TLS | 187,524 (175,445 to 197,304) | 41 (40 to 45) | 58 (52 to 64) | 65 |
| now, `--unrelated` ◦ | 153,085 (138,229 to 162,545) | 69 (65 to 126) | 105 (91 to 110) | 73 |
| now, pinned ◦ | 179,256 (150,674 to 186,497) | 36 (35 to 40) | 42 (39 to 46) | 62 |
| now, pinned, with TLS ◦ | 145,032 (141,100 to 183,609) | 38 (37 to 39) | 41 (38 to 52) | 72 |
| now, pinned, `--skew global` ◦ | 187,819 (146,786 to 195,329) | 87 (42 to 154) | 50 (35 to 127) | 58 |
| `--plain`, 256 workers: baseline ◦ | 20,709 (14,383 to 21,778) | 66 (62 to 102) | 38 (33 to 57) | 386 |
| now ◦ | 35,581 (34,776 to 36,815) | 52 (49 to 55) | 24 (22 to 28) | 288 |

The host took 20% of the CPU in the baseline's slowest run, 9 and 11% in the two slower pinned ones
with TLS, and 8 and 13% in the slowest of the other two pinned rows. With TLS, workers still use
shared memory.

Not all of the gain is Tessel's own. The benchmark
[forks its workers from one parent](../lab/bench/README.md#rules-for-every-run), unless it is told
`--unrelated`. **What forking and pinning gain is the benchmark's, or that of a deployment that does
the same, and not the library's.** With neither, it does 153,000, and has a p99 of 21 ms and more at
100,000, though on a machine that lost more to its host. `f9f24f2`, which did neither, had 158,000
(109,000 to 164,000), so the library itself is not measurably faster here than it was then. Unlike
the baseline's, the benchmark also runs its workers at a lower priority, and uses `deduct` in place
of `take`.

## A failure under load

The busiest node is killed at 90,000 a second. The rate holds, and that second's p99 is 26 to 44 ms.

## Beside its peers

| | copies | clients | commits a second | p99, ms |
| --- | ---: | ---: | ---: | ---: |
| even keys: Tessel, plain variables | 3 | 1,024 | 95,513 (94,535 to 101,684) | 19 |
| PostgreSQL 15, row locks in key order | 3 | 256 | 15,406 (15,369 to 16,247) | 49 |
| Zipf: Tessel, counters | 3 | 1,024 | 145,743 (143,021 to 158,293) | 12 |
| Redis 7, a Lua script | 1 | 1,024 | 50,574 (46,902 to 51,764) | 37 |

These are of `ea039de`. They ran in turn on one machine, for 5 s each, with servers on 8 cores and
clients on 8 others. All flush before they answer, and PostgreSQL waits for one of two standbys. The
peers' clients are tasks in one Go process, which is not in this repository, and use TCP; Tessel's
are tasks in 8 processes, and use shared memory. On another machine the same PostgreSQL set-up gave
24,674 a second, so the first ratio may flatter Tessel.

## The bottleneck

**The machine's CPU is nearly full.** 200,000 a second on 32 cores allows 160 µs a commit. The nodes
take 55, and the workers [about 90](cores.md#before-and-after). Most of theirs is the cost of
[running any code just after a change of process](lanes.md#what-a-wake-costs-a-worker). Left to
itself, the kernel [keeps workers queued while other cores are idle](cores.md#the-problem). Pinning
cures that, but we suspect that a pinned worker then
[waits for whatever else takes its core](cores.md#what-is-left). Next to try is giving each worker a
few cores and not one.

Beside `churn`, dispatch is slow in bursts. [The journal](reclaiming.md#what-it-costs-dispatch) has
their causes, which are not traces.

## The machine

Two virtual machines, one for each commit, with 32 AMD EPYC cores and 125 GiB, that ran nothing
else. A flush took 0.10 to 0.17 ms. Their hosts had other tenants, which took up to 5% of the CPU in
a run of `31999dd`, and up to 20% in one of `ea039de`. A few percent can multiply a p99.

## On real machines

80 virtual machines of 4 cores, with TLS between them, 24,000 worker processes and 30 million bins
**kept up with 200,000 transactions a second for three minutes**, and with 400,000 for 15 s. **They
missed 20 ms at every load.** Each row is one run of `ea039de`, on one set of machines. Every one
found each bin right, and each job claimed and picked once.

| `dispatch`, offered a second | seconds | committed | p50, ms | worst kind's p99, ms | claims' p99, ms | late wakes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 50,000 | 10 | 49,968 | 8.1 | 36 | 32 | 0 |
| **200,000** | 180 | 199,922 | 12 | 126 | 70 | 0 |
| 200,000, and the busiest machine loses power | 35 | 199,833 | 13 | 121 | 99 | 0 |
| 400,000 | 15 | 399,666 | 33 | 1,223 | 659 | 0 |
| 100,000, `--skew global` | 15 | 100,013 | 9.2 | 117 | 36 | 0 |
| 200,000, `--skew global`; the backlog grew, and a lead moved | 15 | 179,817 | 24 | 26,673 | 32,670 | 0 |
| `--plain`, in a closed loop; it settles at about 38,000 | 20 | 39,102 | 16 | 12,378 | 3,078 | **4** |

A *late wake* is a worker that stayed parked for over a second beside a job, and it fails the run.
Those four took up to 1,012 ms, on one machine. `31999dd` wakes parks 100 ms sooner, and was run on
another set of machines. Two runs of `--plain` did 36,000 a second, and still had 8 and 1 late
wakes, of up to 1,454 ms, so **[P4 is not kept under that load](bugs/README.md#not-explained)**. At 200,000
for 30 s it had none, with a worst p99 of 345 ms, and one lead moved.

Other sets of machines were worse. On one that had lost up to 2.4 of a machine's 4 cores to other
tenants, a build of `9f91bba` without link-time optimisation had a worst p99 of 1,273 ms at 200,000.
Before [the first seconds](cold-start.md) and
[busy bins](exact-reads.md#reruns-came-through-the-gaps) were mended, the peak had a p99 of 165 and
898 ms and hundreds of late wakes, `--skew global` fell behind at 100,000, and `--plain` sank to
4,000 a second.

**The machines set the tail.** Their network is a tunnel that runs on their own cores, and some lost
a third of their CPU to other tenants. At peak a bare round trip, timed beside the load, had a p99
of 11 ms on the median machine and 37 on the worst, and a bare flush 4 and 22. A transfer needs two
round trips and a flush, on up to eight hosts, and a look waits for the slowest transfer on its
bins. Next to try are fewer packets, and moving leads off machines that are slow but alive.
[The journal](scale.md) has more.

**Power loss at peak.** Nothing was lost, and the machine's variables committed again in **315 ms**.
Bystanders' p99 meanwhile was 147 ms, against a target of 50; in the seconds before, the p99 of all
calls was 47 to 86. That machine's workers ran on its neighbour.

| machines, each with 2,500 a second | 10 | 20 | 40 | 80 |
| --- | ---: | ---: | ---: | ---: |
| node CPU a commit, µs (the target is 1.5 times that at 10) | 195 | 193 | 198 | 205 |
| worst kind's p99, ms | 46 | 89 | 96 | 126 |

| `hot`, 24,000 workers on 80 machines | commits a second | p99 | workers with no commit |
| --- | ---: | ---: | ---: |
| `--kind counter`, 6 s | 229,902 | 518 ms | 0 |
| `--kind bag`, 6 s | 79,156 | 1.0 s | 0 |
| `--kind var`, 20 s; each waits its turn for 9 s | 2,742 | 10.5 s | 0 |

`hot --kind queue` did 5,000 a second, but had not drained after 45 s, and was stopped before its
checks. All 24,000 workers connect within a few seconds.

`storm`, with 24,000 worker processes, had no missed or spurious wakeup. The last rerun came after
704 ms, the kill included, and after 144 ms when one write let all go on. The host handled 1,446
messages for a change, and bystanders' p99 rose 1.6 times.

### A thousand nodes

On 250 machines of 2 cores, 1,000 nodes with TLS were founded in 9 s, and all answered within 12.
They were all healthy when next asked, about 15 s after the start. An idle node used 1.2% of a core
at the median, and 1.8% at the ninth decile; the worst used 3.0%, against a target of 2.

**`dispatch` at 100 a second for each node collapsed, so that target is missed.** It did 17,000 a
second at best, of 100,000, and almost nothing after five seconds. Every machine's CPU was full,
with a bare round trip of 84 ms, and it had not recovered when it was stopped a minute later.

| 24 workers and 30,000 bins a node | offered a second | |
| --- | ---: | --- |
| 1,000 nodes on 250 machines of 2 cores | 100,000 | **collapsed** |
| the same | 40,000 | kept up for 18 s, with a p99 of 53 to 144 ms; then five machines were swamped, and it was stopped before its checks |
| 1,008 nodes on 56 machines of 4 cores, at `9956bb7` | 30,000 | passed every check, with a worst p99 of 109 ms |

At so low a rate for each node nothing is batched, and packets fill the machines: at 40,000 they
were already 70% busy. [The journal](scale.md#a-thousand-nodes) says what keeps the collapse going,
as far as that is known.

```sh
# On every machine, with its own $PLACE. See lab/bench/README.md.
TESSEL=target/production/tessel scripts/fleet --tls certs/node $MACHINES $PLACE /data/tessel \
    dispatch --workers 24000 --bins 30000000 --rate 200000 --seconds 180
```

Runs with partitions, clock jumps and replaced machines are in
[the checks of that time](first-checks.md#on-real-machines).
