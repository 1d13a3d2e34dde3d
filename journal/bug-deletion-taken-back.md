# A deletion that was taken back leaked its cycle

**How it showed.** A leader was deposed before its deletion of a cycle was saved, and later led again. The
cycle, which included a large bag, was never deleted (P5). The bag's size had made the leader lose its lead,
but any failover at that moment would do.

**The cause.** Deleting a variable also forgets that it is a suspect. Taking the deletion back made it a
suspect again, but only as a new variable is. Any reference clears such a suspect, even one from its own
cycle, and nothing then led a collection to the cycle again.

**The fix.** A variable whose deletion is taken back becomes a cycle suspect. That only makes a collection
examine more, so it cannot delete anything that is in use. A bag that is large enough can still [cost its
leader the lead](bug-large-deletion-in-one-turn.md).

**The cost.** After such a failover, the next collection may follow more references.

**The test.** `a_deletion_that_is_taken_back_leaves_its_cycle_suspected` in `state/references.rs`.
