# Deferred takes joined a line of pops, and kept it going

**Found by** `tessel torture`. On a busy machine nearly every miss of P6 was a taker at the depot, even when the machine had not stalled.

**The cause.** A pop that spans hosts holds its queue's front for four hops and a flush, so pops go one at a time. A deferred take holds nothing. But it was refused while an older pop was *waiting* for the front,
and after one such loss its call ran it in place, as a pop. So a short line turned every taker into a pop. Those reruns also lock the empty queues that they pass over, so puts and other queues' takers then waited too.

Starvation only sets this off. The simulator shows it with no shortage of CPU, if hops take up to 15 ms and flushes up to 10. `lab/sim/tests/depot.rs` has torture's depot with 54 takers.
These are the means of six or eight runs of 15 s, in a first form of that test. A standstill is 2 s with no commit, park or wakeup.

| change | calls done | standstills | the longest, s |
| --- | ---: | ---: | ---: |
| none | 1,595 | 102 | 4.5 |
| (a) A take waits only for the front's holder, and goes before the next in line. | 1,584 | 117 | 5.2 |
| (b) A loser's first two reruns defer again. | 1,844 | 52 | 3.8 |
| (a) and (b), counting a call's losses over its whole life | 1,956 | 28 | 3.2 |
| and five reruns instead of two | 1,959 | 25 | 3.3 |
| (a), (b), and deciders wait for a holder that has not prepared | 2,144 | 15 | 2.9 |
| (a), (b), and a rerun also defers again if it finds an item after "retry" | 1,968 | 33 | 4.2 |
| (a), (b), and a lost item counts as a wakeup | 2,163 | 13 | 3.1 |
| **(a) and (b), counting the losses since the last wakeup** | 2,207 | 9 | |

The last row is from the final form of the test, in which (a) alone has 125 standstills, (b) alone 40, and neither 100. So (a) gains nothing there by itself. Beside one line of sixty pops, it cuts a take's median time from 5.7 s to 0.24 s.

That row had a flaw, which a run of torture showed. A call that was woken between its losses never took locks, and one stood beside its item for 5.6 s. So a call now also runs in place after each loss from its fifth on.

| losses that a call may have in all | calls | standstills | the longest call, with its waits for items, s |
| --- | ---: | ---: | ---: |
| 0 | 1,681 | 117 | 8.1 |
| 2 | 2,063 | 32 | 11.4 |
| **4** | 2,147 | 10 | 12.9 |
| 8 | 2,211 | 9 | 13.4 |
| any number | 2,223 | 9 | the whole run |

Waiting for any holder would bring back [a deadlock](deciders-awaited-locks.md). Calling a lost item a wakeup could wake a call for a commit that is then lost. Its gain came only from starting the count afresh, which a real wakeup now does.

**Cost.** Where items are scarce, takers share them less evenly, as that last column shows. A call may make two more attempts before it takes locks. A pop that waits in line may find that younger deferred takes have emptied the queue, and then parks.

**What is left.** A take in a branch that finds nothing is rerun in place, and may then find a line. [Pops still go one at a time](takers-blamed-in-a-moving-line.md).

**The tests** are in `lab/sim/tests/depot.rs`. One fails without `TakesPassTheLine`, and the other without `LosersDeferAgain`.

## Every run of torture

All are release builds, and each ran once. These are on three nodes, and shared 24 cores with compilers and simulators, so almost no core was idle. The seeds were chosen beforehand.
The machine's load differed from run to run, so the simulator's figures are the better comparison.

| seed | before: load average | slowest wakeup, ms | longest standstill, ms | misses | after: load average | wakeup | standstill | misses |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: | --- |
| 73102 | 82 to 133 | 809 | 4,408 | **P6 once** | 72 to 82 | 792 | 923 | none |
| 95102 | 120 to 133 | 720 | 2,601 | **P6 twice** | 71 to 82 | 669 | 1,560 | none |
| 5151 | 91 to 115 | 655 | 1,099 | none | 72 to 73 | 1,067, with a wait for a core | 1,409 | none |
| 5152 | 91 to 94 | 979 | 1,933 | none | 71 to 74 | 793 | 1,959 | none |
| 310001 | 89 to 94 | 787 | 2,150 | **P6 once** | 74 to 163 | 796 | 1,319 | none |
| 310002 | 89 to 113 | 751 | 2,230 | none | 73 to 168 | 828 | 1,284 | none |
| 310003 | 83 to 113 | 778 | 1,743 | none | 163 to 175 | 811 | 1,819 | none |
| 310004 | 83 to 87 | 718 | 2,581 | **P6, 4 times** | 168 to 170 | 692 | 1,684 | none |
| 73102, always lending | | | | | 170 to 193 | 690 | 1,163 | none |
| 5152, always lending | | | | | 170 to 195 | 1,127 | 2,673 | **P4 once** |
| 310004, always lending | | | | | 124 to 195 | 1,068, with a wait for a core | 1,316 | none |

The late wakeup was a deferred take over two hosts, and was not traced. The runs below had the first form of the fix, without the limit on a call's losses.

| run | cores | wakeup, ms | standstill, ms | misses |
| --- | --- | ---: | ---: | --- |
| 18 nodes, seed 3163616729, 45 s, before the fix | 8, which a compiler also used | 613 | 6,718 | **194** |
| the same, after it | 8 of its own | 707 | 3,508 | **17** |
| 5 nodes, seed 7212, 50 s | 8 of its own | 887 | 1,425 | none |
| the same, at full length | shared | 828 | 2,879 | **P6, 8 times** |
| `--overload`, seed 310001, 40 s | 8 of its own | 852 | 1,298 | none |
| the same, at full length | shared | | | **323**, but a stray signal killed one worker. Others woke in up to 1.4 s |

In the shared run of seed 7212, a call on the lists took 140 ms at the median. So that run was starved throughout, though the machine seldom stalled.

Four of the ten misses that were printed with 18 nodes were the writer of the setting. Each time it waited for about 60 older transfers and increments, which had read the setting and were
committing one at a time. That is wound-wait as designed, and the dock's calls wait behind it.
