# A call stayed parked on a part whose deletion had been forgotten

**Found by.** an outside test of the core

**How it showed.** A worker was cut off while 261 maps were spread. Its parked call never woke.

**Cause.** A host remembers the last 256 parts that it deleted, and told only their watchers.

**Fix.** Once it has forgotten any, it treats every missing variable as such a part.

**Test.** `a_parked_call_leaves_a_part_whose_deletion_its_host_has_forgotten`.
