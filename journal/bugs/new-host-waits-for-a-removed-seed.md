# A new host waited for a seed that had been removed

**Who found it.** The simulator (seed 41001313, before `978c1a03`). That commit had the simulated operator restart the node, which a review objected to.

**The cause.** A replica whose machine has most voters waits for every seed, in case its disk is old. A node stopped caring about its seeds only once all its replicas had caught up,
and a new replica that waited for a seed was among those.

**The fix.** Only the replicas that the node started with count, since a later one cannot be from an old disk. The simulated operator no longer helps.

**The test.** `a_new_host_does_not_wait_for_a_seed_that_has_been_removed`. The seed itself no longer reaches the case.
