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

The other single runs of that series are on [the performance page](../docs/performance.md), but for these:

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

The last two rows are single runs, and may show a loss that was not traced. The performance page gives both ends.

The peers ran in that series, in turn with `0ba91f1f`, with 8 cores for servers and 8 for clients. PostgreSQL did 15,586, 16,384 and 15,488 beside Tessel's 51,961, 53,380 and 54,830.
Redis did 47,889, 50,383 and 48,822 beside 77,341, 87,562 and 87,327.
