# An index on a status cut the rate of writes by 5 to 20 times

**Found by** an outside test of plain use. Its 256 tasks took orders of their own through three states, and no one read a range.

**Cause.** Rotations, crowds and merges all drained inboxes whose entries were about to be removed. Those removals then took turns at the leaf, which caused more drains.

**Fix.** Busy inboxes are left alone, and an errand opens one for a crowd. [Removals that commute](../commuting-removals.md) has the design and the numbers. No format changed.
An index on a time of update, or on a status with a long backlog, has gained less, and is still a known issue.

**Cost.** A range over the busy part of an index is slower, and a call may lose three more attempts before it takes locks.

**Tests.** `lab/sim/tests/stories/trees.rs` has stories that fail without `ErrandsOpenInboxes`, `BusyInboxesStay` and `LeavesWithInboxesAreMerged`.
The simulator's `--trees` now has crowds that move keys through states beside ranges, parked calls and faults. Without `MergesKeepInboxes`, 47 of 100 seeds give a wrong answer.

That load can begin with empty trees, which showed a gap in the check: it never compared a reader with the state before the first commit. Nine of 900 seeds failed for that reason, and pass unchanged now that it does.

Two expected failures rested on histories that this changed, and both bugs remain. The check's false alarm is now a history that is written by hand.
The [late wakeup](range-wakeup-waited-for-locks.md) no longer showed in 97 seeds of its old load, so its slow writers now conflict in a second tree, and it shows in most seeds.
