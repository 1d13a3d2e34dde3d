# The check of the promises could not stick the disk of a lone node

**How it showed.** With `--nodes 1`, the check ended with a `ValueError` when it drew the fault `power_after_stuck_disks`.

**The cause.** That fault chose at least two nodes.

**The fix.** It chooses the one node if there is only one. Larger clusters get the same faults from the same seeds.

**The test.** The check itself, with `power_after_stuck_disks --nodes 1`.
