# A call that was parked on a range woke seconds late

**Found by** an outside test with no fault. Sixty threads wrote other keys of the range's leaf, and twenty of them had bodies of 0.3 s. Two wakeups in ten took 3.5 and 5.0 s.

**The cause.** When a page changes, an errand reads the range again, and the body reruns only if the answer differs. That errand was an ordinary call. So after one conflict it took locks, and waited behind every older writer of the leaf.

| option | verdict |
| --- | --- |
| Rerun the body once the errand has lost. | A body would rerun though its range had not changed. |
| Read on a cut. | An errand cannot park on what it read there, so each change to the leaf would cost a cut. |
| **Try again without locks.** | Chosen. A rerun fetches in one round all the pages that it read last time, so it seldom loses again. |

In the simulator, the slowest of 36 such wakeups fell from 1,540 ms to 15 ms.

**What is left.** After eight losses in a row the errand still takes locks, so that it cannot starve. That was first thought to need pages on several hosts.
But a leaf with an inbox takes several rounds to read. With the fix, the same outside test woke 28 calls within 0.05 s. Beside 94 quick writers and six slow ones that read the leaf, about one wakeup in twenty took 1.3 s.
That is **open**, and has an expected failure. Rerunning the body after the eighth loss would end it, at the price of a needless rerun.

**The test** is in `lab/sim/tests/ranges.rs`, and fails without `ErrandsTryWithoutLocks`.
