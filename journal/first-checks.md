# The first checks of the promises

These are the runs of `tessel torture`, the simulator and
[the second check](../lab/checkers/promises/README.md#the-load-of---contention) up to commit `31999dd`.
[Later runs](fault-runs.md) have an entry of their own.

## The second check's first runs

| runs, on one busy 32-core machine | calls | wakes | faults | wrong answers | late |
| --- | --- | --- | --- | --- | --- |
| 12 of 60 s, on 3 to 7 nodes, at commits up to `48d2914` | 2,260,544 | 20,222 | 357 | 0 | **1** |
| 1 of 310 s, on 8 nodes, at `1eb2e2a` | 744,100 | 6,909 | 151 | 0 | 0 |
| 2 of 60 s, on 3 and 5 nodes, at `cc074f1`, the first with the five workers above | 374,942 | 4,151 | 57 | 0 | **7** |
| 7 of 60 s, on 3 to 7 nodes, three of them `--grown`, once that was mended | 2,318,952 | 17,198 | 218 | 0 | 0 |
| 1 of 310 s, on 5 nodes, likewise | 1,112,906 | 6,962 | 140 | 0 | 0 |

The seven late wakes came of large answers that crowded out heartbeats, and their seed has passed
twice since [the fix](bugs/README.md#real-processes-under-faults). One more run could not be judged: its
paused workers all [ended without a word](bugs/README.md#not-explained).

**The first late wake is not explained.** With one node of three stopped (`--seed 10 --nodes 3`),
the other two each gave up leading for want of the other's answers. Hardly a call ended for 1.7 s,
and a wake took 1.28 s. A slow disk would do that, but the meters saw none, so it stands as a miss
of P4. Two more runs of that seed did not show it. One further run, which is not counted, hung as it
stopped a paused worker; the checker's own signal handler was found to deadlock there, and was
replaced. Putting every node's disk back by three seconds, which no promise allows, gave 4,844
violations.

## The runs of `ea039de`

All on `ea039de`, and every run is counted. Since then only the benchmark has changed, and the last
wave of parks is woken 100 ms sooner.

| check | size | result |
| --- | --- | --- |
| `tessel torture --nodes 5 --seconds 60`, with `adya` and Porcupine | 20 fresh seeds in a row, 5 at a time; 2,916,882 commits; 1,230 faults, with all 29 kinds in each run | no violation; the slowest wake took 690 ms |
| the simulator | 200,000 seeds, 40,000 with `--reshape` and 100 with `--hours` | no failure |
| the second check | 4 runs of 3 seeds, two of them `--grown`; 1,639,016 calls, 9,243 wakes, 114 faults | no violation; the slowest wake, which was excused, took 1.99 s |
| both, with TLS, on 17 nodes in network namespaces whose links were cut | 498,150 calls of the second check, and 318,598 of `tessel torture` | no violation |

With that change (`31999dd`), 20 more seeds of `tessel torture` passed (2,110,264 commits, 1,216
faults, slowest wake 669 ms), and so did 30,000 of the simulator, 5,000 with `--reshape`, and one
run of the second check (229,176 calls). The runs on 17 nodes were not repeated.

Each run of the second check that dealt its own faults had wakes of over a second, which it excused.
In the three whose records were kept, those came while all nodes were down (2.99 s), two were
paused, or the worker's own was. A worker gives its node 500 ms to answer, and longer if it has
lately hung up. While it has a parked call, it allows only twice what its last ping took.

None of those runs kept a cluster overloaded. [Later ones did](fault-runs.md), and kept P1 to P4 and
P6. **In 5 of 15, garbage left memory later than P5 allows**, at the quickened pace of those runs.
[Other open misses](bugs/README.md#not-explained) are in the journal.

## On real machines

Sixteen virtual machines of 2 cores ran a node each, with TLS. A seventeenth ran a drained node, and
each check in turn for 170 s with `--address`. Each met these ten faults:

- One machine lost its power, and later all sixteen did at once.
- One was paused. The clients' own node was paused, and then killed.
- Three were cut off together, one could not send, and one could not receive.
- Six wall clocks jumped, 300 days ahead or 20 hours back, and returned.
- One machine was destroyed, and replaced by an empty one about 50 s later.

| check | calls | result |
| --- | --- | --- |
| `tessel torture`, with `adya` and Porcupine | 295,244, of which 265,615 committed | no violation |
| the second check, which also killed or paused its workers 49 times | 574,595, with 6,153 wakes and 11 backups | no violation; the slowest wake took 1.05 s |

With `--address`, P6's limits of time are not judged, and P4's only
[in part](../lab/checkers/promises/README.md#the-load-of---contention). That wake's worker was connected to the machine that
was destroyed at about that moment. An earlier run, of older code on eight machines, saw
[one wake that it could not explain](bugs/README.md#not-explained), probably because names then woke each
other.
