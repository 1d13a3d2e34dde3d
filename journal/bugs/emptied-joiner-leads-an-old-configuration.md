# An emptied joiner leads its host on an old configuration

**Found by** an outside test of the fixes.

**How it showed.** After the faults of [the bug beside this one](emptied-joiner-follows-an-old-disk.md), with a disk from just after the join, the joiner's host was still unserved 50 s after the network was mended. That showed in 4 runs of 11.

**The cause.** The joiner's host had its two followers on the old disk, which rebuilt the joiner. The three then had a history of their own, in terms that the true replicas had used too.
In one run the true replicas were then reported as diverged. The joiner also counted as rebuilt, and so vouched for the hosts that were still on the first machine alone, which served old values.

**The fix** is [the other bug's](emptied-joiner-follows-an-old-disk.md). The joiner is not rebuilt, so it neither leads nor vouches. So are the tests.
With a disk from just after the join, real processes left the host unserved before the fix, and were healthy after it.
