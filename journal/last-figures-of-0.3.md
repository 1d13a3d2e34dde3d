# The last figures of 0.3 on one machine

These follow [the earlier figures](figures-of-0.3.md), and have the same method. Each series had a fresh virtual machine with 32 cores. A run took 5 s, with 8 nodes, 2,400 workers and
3 million bins, unless its row says otherwise. A cell gives commits a second, and in brackets the p99s of the worst kind and of claims, in ms.

## Beside release 0.2

These were production builds with unrelated workers, and the releases took turns. The build of 0.3 had the release's protocols. The machine's host held its cores back for 4 to 13 s
in each round of 0.2, and for 32 to 87 s in each round of 0.3, which was about twice as long.

| run | 0.2 | 0.3 |
| --- | --- | --- |
| flat out, 30 million bins | 127,637 (83, 168); 121,398 (79, 1,443); 119,636 (117, 175) | 160,148 (23, 17); 148,035 (29, 20); 144,405 (26, 19) |
| its µs a commit, for nodes and for workers | 83 to 94, and 119 to 125 | 60 to 65, and 82 to 86 |
| `--real`, which has no leases in 0.2 | 1,384; 1,212; 1,540, all undrained | 82,539 (116, 1,060); 78,970 (117, 910); 71,859 (158, 1,390) |
| `--setting var` | 66; 133; 258, all undrained | 76,751 (125, 195); 76,598 (190, 187); 76,732 (120, 197) |
| `--plain` | 26,678 (1,133, 350) | **22,040** (1,228, 204) |
| `--ordered --rush` | 2,380 (5,583, 6,050) | 150,052 (26, 52) |
| `hot --kind var --classic`, forked | 6,478 | 6,944 |
| `hot --kind queue --classic`, forked | 6,655 takes | 6,985 takes |
| offered 120,000 with 30 million bins, for 5 s | | (18, 13) |
| the same for 30 s | | (94, 37); (212, 91), which **failed** on a late wakeup; (20, 14) |

So **no rate was shown to stay within 20 ms** in three runs of 30 s. The bare skeleton did 340,572 flat out. Its p99 was 6 ms when offered 200,000, and 38 ms in a run at 150,000.

The other single runs of that series are [below](#the-performance-page-of-03), but for these:

- `hot --kind queue --rate 4000 --classic-every 100` kept up, with at most 7 attempts. Of its 5,000 workers, 104 ended no call, and each was offered only four.
- Three nodes with a core each did 87,452. With their data on nine hosts they did 67,290, and 128,049 once they were nine. So the extra hosts still cost 23%.
- The feed's lag had a p99 of 985 ms flat out.

## Guesses, by themselves

`edadd03d` took turns with a build that had [guesses](guesses.md), and whose allocator lists its free blocks in place of linking them. That second change was not timed alone.
These were release builds, for 4 s. The host held the cores back for 20 to 828 s in a round, and most in the new build's, so only the second round says much.

| run | before | after |
| --- | --- | --- |
| flat out | 111,908; 140,458; 118,257 | 64,818; 139,867; 76,774 |
| offered 110,000, p99 | 381; 284; 361 | 3,082; 45; 2,026, of which the two slow runs failed checks of the backlog |
| `--setting var` | 32,766; 56,809; 41,200 | 35,635; 74,666; 45,705 |

On eight cores with 3 nodes, two alternating pairs went from 41,084 and 35,451 to 44,909 and 41,700. Workers' µs fell from 132 and 149 to 118 and 122.
Other paces of the loop, more entries in flight, logs in memory and huge pages were tried in that series, and the noise hid any effect.
Aligning a worker's code to 64 KiB or 2 MiB did not help its branch predictors: 96 and 107 µs became 98 to 106. Without address randomisation it was 67 and 77.

## The changes to real dispatch and work queues

`0ba91f1f` took turns with a build that had [those changes](real-dispatch.md). These were release builds with forked workers, on a quiet machine. The newer `--real` also bounds its queues.

| run | before | after |
| --- | --- | --- |
| `--real --leases` | 70,886 (163, 2,669); 74,254 (132, 1,963); 63,211 (173, 1,916) | 79,033 (104, 812); 77,363 (106, 1,220); 74,727 (155, 1,153) |
| the same, offered 50,000, p99 | 87; 94; 96 | 76; 37; 68 |
| `--setting copied`, offered 80,000, p99 | 53; 50; 69 | 32; 29; 30 |
| `jobs`, with two commits for each | 64,517; 60,211; 64,280 | 60,886; 62,004; 58,394 |
| the same with a backlog of 10 million | | 41,160 |
| flat out | 147,298 | 143,874 |
| `--setting var` | 70,479 | 74,810 |
| `--classic --ordered --rush` | 21,332 | 33,640 |
| `hot --kind var` | 182,419 | 154,168 |
| `hot --kind queue`, and with `--remote-hand`, in takes | 81,275 and 54,021 | 70,944 and 48,739 |

The last two rows are single runs, and may show a loss that was not traced. The table below gives both ends.

The peers ran in that series, in turn with `0ba91f1f`, with 8 cores for servers and 8 for clients. PostgreSQL did 15,586, 16,384 and 15,488 beside Tessel's 51,961, 53,380 and 54,830.
Redis did 47,889, 50,383 and 48,822 beside 77,341, 87,562 and 87,327.

## The performance page of 0.3

These tables were that page's until 0.5 was measured. Runs with 3 million bins took 5 s, and a figure with no range is from one run.

| also on one machine | release 0.3 | target |
| --- | --- | --- |
| flat out, with `--classic` | 124,000 a second | 200,000: **missed** |
| flat out, with 100 workers to a process | 160,000 a second | 400,000: **missed** |
| other calls' p99 as the busiest node is killed, at 100,000 a second | 103 ms | 20 ms: **missed** |

| run | commits a second | p99, ms | release 0.2 | target |
| --- | ---: | ---: | ---: | --- |
| `--ordered --rush`: ordered queues, and one that every worker tries first | 150,000 | 26; claims 52 | 2,400 | met |
| the same with `--classic`: each body looks at the job that it pops | 34,000 | 1,668 | 2,400 | |
| `--rush`, steady load | 100,000 | 11; claims 21 | | 20 ms: **missed** |
| `--setting var`: every transaction reads one setting | 77,000 | 120 to 190 | under 300 | met |
| the same, steady load | 20,000 | 11; claims 15 | | met |
| `--setting copied`: each host has a copy | 143,000 | 45 | | met |
| `--real`: a copied setting, records, orders, leases and a rush queue | 72,000 to 83,000 | 116 to 158; claims 910 to 1,390 | 1,200 to 1,500 | |
| the same, steady load | 30,000 | 19 | | 80,000: **missed** |
| `--plain`: every bin and queue is a plain `TVar` | 22,000 | 1,228 | 27,000 | 45,000: **missed** |
| `hot --kind var`: 5,000 workers add to one variable | 154,000 to 182,000 | 32 to 44 | 6,500 | 200,000: **missed** |
| `hot --kind queue`: they share one ordered queue | 71,000 to 81,000 takes | 39 to 50 | 6,700 | 100,000: **missed** |
| the same with `--remote-hand`: each stores its item on another host | 49,000 to 54,000 takes | 56 to 69 | | 50,000 |

| run on one machine | release 0.3 | target |
| --- | --- | --- |
| `jobs`: 5,000 workers share one work queue | 29,000 to 31,000 jobs a second, or 21,000 with a backlog of 10 million | 50,000: **missed** |
| `--stock-take` of 30 million bins, at 66,000 commits a second | a sum takes 2.8 s, and the writers' p99 is 13 ms | met |
| loading and scanning 3 million records from Python | 11 s and 7 s | met |
| a range of 1,000 records from Python | 8 ms by key, and 13 ms by an index | 10 ms |
| an ordered map beside a hash map | 92% of its gets; 56% of its inserts, or 40% if keys ascend | half |
| `--feed`, flat out | 110,000 commits a second, which is 74% of the rate without it | 90%: **missed** |
| `--feed`, at 66,000 a second | the lag's p99 is 66 ms | met |
| `--grow` from 3 nodes to 9, with one core each | 128,000 a second, 1.5 times the rate of 3 nodes | twice: **missed** |
| the same and back again, at 35,000 a second | a p99 of 18 ms while hosts move | met |

| run | beside | release 0.3's rate | target |
| --- | --- | --- | --- |
| `transfer --skew none` | PostgreSQL 15, which takes row locks in key order and waits for one of two standbys | 3.3 to 3.5 times | 8: **missed** |
| `transfer --counters`, on Zipf keys | Redis 7, which runs a Lua script and has no replica | 1.6 to 1.8 times | 4: **missed** |

The clients moved stock between two records, with three nodes on 8 cores of a busy machine. These are medians of three runs, which varied twofold.

| µs of CPU for a call | one call in flight | 64 in flight |
| --- | ---: | ---: |
| Rust | 83 | 26 |
| Python with asyncio | 364 | 102 |
| Python with threads | 183 | 282 |
| Go | 274 | 101 |
| Java | 502 | 114 |
| TypeScript | 270 | 96 |
