# An emptied joiner leads its host on an old configuration

**Found by** an outside test of the fixes.

**How it showed.** After the faults of [the bug beside this one](emptied-joiner-follows-an-old-disk.md), with a disk from just after the join, the joiner's host was still unserved 50 s after the network was mended. That showed in 4 runs of 11.

**The cause,** from reading. It has not been traced. By its log, the joiner led on the old configuration, and never promoted the true voters. Whether it can overwrite their history has not been tested.

**No fix has been tried.** No test shows it yet.
