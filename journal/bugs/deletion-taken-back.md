# A deletion that was taken back leaked its cycle

**How it showed.** A leader was deposed before its deletion of a cycle was saved, and later led again. The
cycle, which included a large bag, was never deleted (P5). The bag's size had made the leader lose its lead,
but any failover at that moment would do.

**The cause.** Deleting a variable also forgets that it is a suspect. Taking the deletion back made it a
suspect again, but only as a new variable is. Any reference clears such a suspect, even one from its own
cycle, and nothing then led a collection to the cycle again.

**The fix.** A variable whose deletion is taken back becomes a cycle suspect. That only makes a collection
examine more, so it cannot delete anything that is in use.

**The cost.** After such a failover, the next collection may follow more references. A cycle that is so large
that [deleting it deposes its leader](large-deletion-in-one-turn.md) was at first tried again and
again, as any other such garbage was. The case that first showed this bug is one of those, and on a busy machine it was
tried 19 times in 30 periods. That ended when large deletions came to be done in slices.

**The test.** `a_deletion_that_is_taken_back_leaves_its_cycle_suspected` in `state/references.rs`, and
`a_cycle_is_deleted_though_its_first_deletion_is_taken_back` in `lab/sim/tests/reclaiming/leaks.rs`.
