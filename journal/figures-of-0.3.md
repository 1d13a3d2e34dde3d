# The figures of 0.3 on one machine

Work queues, snapshots, the change feed and growth were built on a busy machine, so their targets
needed runs on a quiet one. These are all of those runs. [The performance page](../docs/performance.md)
has the current figures, and [another entry](fleet-of-0.3.md) has the runs on many machines.

Each series had a fresh virtual machine with 32 AMD EPYC cores, and used `cargo build --release`, not the
`production` profile. A run is `tessel bench dispatch --nodes 8 --workers 2400 --unrelated --bins 3000000`
for 5 s, unless its row says otherwise. A p99 is that of the slowest kind of transaction other than
claims, and latencies are in ms. "Node" and "worker" are µs of CPU for a commit.

"Wait" is how many seconds the machine's cores waited for its host's, in all, during a round of runs.
A round with over about 30 counts as starved, and stays off the performance page.

## Against the targets

| run | target | measured | |
| --- | --- | --- | --- |
| a steady load within 20 ms | 200,000 | 25 ms at 100,000 | missed |
| flat out | 260,000 | 128,000 to 139,000 | missed |
| node and worker µs, flat out | 35 each | 71 to 75, and 107 to 113 | missed |
| `--real` within 20 ms | 80,000 | 71 ms at 40,000 | missed |
| `--setting var`, flat out | 50,000 | 52,000 to 59,000 | met |
| `jobs`, and with a backlog of 10 million | 50,000 jobs a second | 30,000, and 17,000 | missed |
| `--stock-take` at half the top rate | 5 s, and writers within 20 ms | 2.8 s, and 13 ms | met |
| `--feed`, flat out | 90% of `dispatch` | 84 to 85% | missed |
| the feed's lag at half the top rate | a p99 of 1 s | 66 ms | met |
| growing from 3 nodes to 9 | twice the rate of 3 | 1.76 times | missed |
| loads, scans and ranges from Python | 13 s, 10 s and 10 ms | | not measured |

## Beside release 0.2

`8337bbf0` ran alternately with release 0.2 (`0be3218e`, given the new benchmarks), flat out, with 30 million
bins. Here and in the next two sections the drain limit was 8 s, and every check passed.

| round | release | commits a second | p50 | p99 | claims' p99 | node | worker | wait |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 0.2 | 93,815 | 13 | 177 | 1,961 | 108 | 154 | 19.6 |
| 1 | 0.3 | 127,573 | 13 | 39 | 28 | 75 | 113 | 22.5 |
| 2 | 0.2 | 114,011 | 11 | 121 | 479 | 94 | 142 | 0.5 |
| 2 | 0.3 | 138,607 | 11 | 34 | 25 | 71 | 107 | 10.1 |
| 3 | 0.2 | 112,119 | 13 | 111 | 581 | 91 | 147 | 4.2 |
| 3 | 0.3 | 131,747 | 12 | 31 | 23 | 73 | 111 | 6.5 |

The median rate rose by 18%, and the median p99 fell from 121 to 34 ms. The waits of 0.3 cover about three minutes,
which include the runs below, and those of 0.2 cover 30 s. So the first run of 0.2 was probably the most disturbed.

## Variants at `8337bbf0`

| run | round | commits a second | p50 | p99 | claims' p99 | node | worker | also |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| no flags | 1 | 123,942 | 13 | 39 | 28 | 75 | 114 | |
| | 2 | 136,963 | 11 | 44 | 33 | 70 | 107 | |
| | 3 | 133,138 | 11 | 31 | 23 | 73 | 111 | |
| `--feed` | 1 | 104,362 | 11 | 56 | 45 | 90 | 112 | the lag's p99 was 1,205 |
| | 2 | 114,382 | 12 | 49 | 35 | 83 | 109 | 1,075 |
| | 3 | 112,652 | 12 | 44 | 35 | 85 | 111 | 1,019 |
| `--real` | 1 | 66,822 | 25 | 134 | 228 | 169 | 194 | rush jobs' p99 was 125, and the setting's slowest write 301 |
| | 2 | 68,668 | 25 | 153 | 434 | 138 | 193 | 142 and 232 |
| | 3 | 75,541 | 22 | 88 | 105 | 127 | 184 | 93 and 194 |
| `--real --leases` | 2 | 72,759 | 26 | 137 | 2,877 | 128 | 170 | 148 and 268 |
| `--setting var` | 1 | 56,600 | 42 | 111 | 187 | 160 | 192 | the setting's slowest write was 130 |
| | 2 | 51,634 | 40 | 713 | 230 | 175 | 193 | 161 |
| | 3 | 58,893 | 38 | 107 | 184 | 155 | 188 | 124 |
| `--setting copied --rate 80000` | 3 | 79,773 | 7 | 53 | 18 | 116 | 166 | 59 |
| `--records` | 1 | 111,732 | 14 | 43 | 38 | 88 | 130 | |

The feed costs the nodes 12 to 15 µs a commit, and the workers nothing. Two tails have not been traced:
the 713 ms of `--setting var`, and the claims' 2.9 s with `--leases`, which is close to a lease's 3 s.

## Single runs at `58aec6bd`

The waits were under 1.4 s. Half the top rate was taken to be 66,000.

| run | commits a second | p50 | p99 | claims' p99 | node | worker | also |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `--rate 100000`, 30 million bins | 100,198 | 10 | 25 | 16 | 95 | 165 | the performance page had 16 to 23 ms, from an earlier commit |
| `--stock-take --rate 66000`, 30 million bins, for 10 s | 66,133 | 6 | 13 | 10 | 138 | 166 | the slowest sum took 2.77 s |
| `--feed --rate 66000` | 65,794 | 6 | 20 | 12 | 139 | 167 | the lag's p99 was 66 |
| `--real --rate 40000` | 40,022 | 8 | 71 | 40 | 256 | 244 | rush jobs' p99 was 67, and the setting's slowest write 86 |

The next runs had forked workers. "Three nodes" is
`dispatch --nodes 3 --node-cores 0-8 --one-core-each --worker-cores 9-31 --workers 2400`.

| run | commits a second | p50 | p99 | node | worker | also |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `jobs --nodes 8 --workers 5000` | 60,524 | 79 | 138 | 57 | 81 | 30,232 jobs a second |
| the same with `--backlog 10000000` | 33,424 | 147 | 276 | 82 | 94 | 16,679 jobs a second |
| three nodes, for 10 s | 68,612 | 30 | 103 | 40 | 85 | claims' p99 was 79 |
| three nodes with `--grow 10,9`, for 40 s | 100,144 | 14 | 94 | 64 | 95 | claims' p99 was 58 |

The growing cluster did 60,954 a second before the change and 120,795 after it. That is 1.98 times its own
rate, but 1.76 times the plain cluster's. It began 11% slower than the plain one, probably because its data was
already on nine hosts. It was balanced after 2.0 s, and the p99 was 82 ms while hosts moved. The target of 50 ms
for that is at half load, which was not run.

The Python benchmarks did not run. The package was built beside the nodes' program, and was not
ready within the four minutes allowed.

## Earlier single runs, just before `64204d04`

The machine was quiet. In the usual build, 57% of calls go through the global offset table. The "direct" build
adds `-C relro-level=partial -C link-arg=-Wl,-z,now`, which makes them direct calls. It gained less than the
runs vary, and was not kept.

| build | run | commits a second | p99 | node | worker |
| --- | --- | ---: | ---: | ---: | ---: |
| usual | no flags | 149,000 | 35 | 66 | 105 |
| | | 148,000 | 27 | 66 | 104 |
| | | 133,000 | 50 | 72 | 109 |
| direct | no flags | 151,000 | 27 | 64 | 99 |
| | | 148,000 | 27 | 66 | 100 |
| | | 128,000 | 43 | 73 | 107 |
| | forked workers | 154,000 | 26 | 63 | 81 |
| | forked workers, 5 nodes | 132,000 | | | |
| | forked workers, 12 nodes | 142,000 | | | |
| | workers as tasks | 159,000 | 27 | 56 | 46 |
| | workers as tasks, 16 nodes | 177,000 | 78 | 87 | 48 |
| | offered 100,000 | | 33 | | |
| | offered 120,000 | | 118 | | |
| | offered 120,000, forked workers | | 32 | | |
| | `--real` | 82,000 | 130 | 134 | 170 |
| | `--real`, offered 60,000 | | 99 | | |
| | `--records` | 104,000 | 55 | 98 | 129 |
| | `--setting var` | 71,000 | 92 | 133 | 167 |
| | `--setting var`, offered 20,000 | | 13, and 24 for claims | | |
| | `--setting copied`, offered 80,000 | | 57 | | |
| | `--plain` | 20,000 | 1,239 | | |

Tasks need less than half the workers' CPU, yet gain little until there are more nodes. So the busiest host's
loop probably limits tasks, while processes are near the limit of the machine's CPU too.

These rates are mostly above those of `8337bbf0`. The two commits ran on different machines and never
alternately, so the runs cannot tell whether the code has slowed.

## Starved runs, at about `fd712810`

The waits were 88 to 654 s, so these single runs say little about Tessel's speed.

| run | result |
| --- | --- |
| flat out | 60,000 commits a second |
| `--classic` | 70,000 |
| `jobs` | 40,000 commits, and 29,000 with a backlog of 10 million |
| `hot --kind var` | 108,000 |
| `--stock-take` | 5.8 s |
| `--real --leases` offered 40,000, and open loops at 80,000 | they fell behind and **failed checks** |

Their drain limit was 3 s, which is no longer than a lease. The open loop with `--real --leases` has not been repeated.
