# An index on a status cuts the rate of writes by 5 to 20 times (open)

**Found by** an outside test of plain use. Its 256 tasks took orders of their own through three states, and no one read a range.

**Cause.** Rotations, crowds and merges all drain inboxes whose entries are about to be removed. Those removals then take turns at the leaf, which causes more drains.

**The attempt.** `408f4f37` left busy inboxes alone, and raised the rate three to five times. It was undone, since it starved some calls. [Removals that commute](../commuting-removals.md) has the design and the numbers.

**What stayed.** That attempt's load showed a gap in the simulator's check of trees, which never compared a reader with the state before the first commit. It does now.
The check's known false alarm is now a history that is written by hand, and no longer a seed.

**A second bug,** which an outside test of the attempt found, is not in 0.5 and is **open**. After 200 tasks had removed every fourth key in order, an idle range of 1,000 entries read 10 MB for 38 kB,
and a range of 133,500 records failed with `TooLarge`. By reading, an inbox keeps the entries that it took over from its leaf, and `find_leaves` counts only a leaf's own.
Its expected failure is in `lab/sim/tests/stories/trees.rs`.
