# The baseline

Commit `3d71beb`, the baseline, is the first that ran dispatch from end to end on replicated hosts, with
the simulator, the commands and the README. Later versions are measured against it, so `dispatch --plain` and
its flags must keep working. Counters, bags and turns were in the protocol from the start, so it has them too.

All runs are on 8 nodes with three copies, and passed their checks unless they say otherwise.

## On 8 real machines

Virtual machines of 4 cores, a round trip of 1.2 to 1.7 ms, a flush of 0.14 to 1.0 ms, 3 million bins.
One run each.

| `tessel bench dispatch` | commits/s | p50 | p99 | attempts a commit | node CPU a commit |
| --- | ---: | ---: | ---: | ---: | ---: |
| `--plain --workers 256 --seconds 20` | 6,239 | 7.7 ms | 219 ms | 1.73 | 593 µs |
| `--workers 256` | 19,873 | 8.4 ms | 39 ms | 1.18 | 217 µs |
| `--workers 2400 --rate 20000` | 14,028, **backlog grew** | 33 ms | 17.7 s | 1.29 | 329 µs |

## On one machine

32 cores. The first two rows shared it with other work (load average about 190), and say little but that the
checks pass. The others are three runs of 5 s on a quiet one, of `149903b`, a few commits earlier.

| `tessel bench dispatch` | commits/s | p99 |
| --- | ---: | ---: |
| `--plain --workers 256 --bins 3000000 --seconds 20` | 3,417 | 400 ms |
| the same with `--kill-at 10` (failover in 49 ms) | 4,272 | 329 ms |
| `--plain --workers 256 --bins 3000000` | 19,760 to 20,683 | 58 to 80 ms |
| `--workers 2400 --bins 30000000` | 23,572 to 37,563 | 0.55 to 1.0 s |
| `--workers 2400 --bins 30000000 --rate 100000` | 37,338 to 40,591, **backlog grew** | 27 to 35 s |

So the baseline is right, and collapses under load. [exact-reads.md](exact-reads.md) says why.

10,000 simulator seeds passed. With the rule that a vote waits for the disk switched off, 48 of 300 failed.
