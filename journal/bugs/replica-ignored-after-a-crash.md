# A replica was ignored after a crash before its map was saved

**How it showed.** A node joined while its host's two followers were slow to save their maps. A write was confirmed on
the followers' disks, and all three nodes crashed. The cluster came back healthy and without the write, though no disk was lost.

**The cause.** A replica starts as soon as its node hears of the map, and the map is saved on another thread. At the next
start, `start_stored` dropped every stored replica whose host the saved map lacked. When the newer map arrived, the node started
a blank replica in its place. Two replicas forgot at once, which the promise does not cover.

**The fix.** What a disk has acknowledged is never ignored. The node keeps such replicas aside, and starts them when a map
has their host (`node/membership.rs`). Until then it answers no question about that host. We did not make replicas wait for the
map's save, since a slow save would then hold up a join.

**The cost.** None.

**The tests.** `a_replica_outlives_a_crash_before_its_host_is_in_the_saved_map` in `lab/sim/tests/twins.rs` loses the write
without the rule `UnmappedReplicasAreKept`. The simulator had saved every map within 30 ms. With `--twins --reshape` it now takes seconds.
