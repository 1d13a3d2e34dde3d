# A slow replica was kept while it received a snapshot

**Found by** the author of the rule for slow replicas, and listed as a known issue.

**How it showed.** A node on a link of 1 Mbit/s lost its disk, while its host committed 4 Mbit/s. It could never catch up, but was not replaced.

**The cause.** Progress was measured in entries, and a snapshot brings none until its end. So a transfer was excused, however long it took.

**The fix.** During a transfer, the leader compares the snapshot's bytes with those that it logs (`replica/src/keeping_up.rs`). A transfer that stands still is excused as before, since it may be waiting behind other hosts'.

A replica of a host that commits nothing is never called slow. Any progress then brings it level, and a fixed limit would condemn every replica of a large host in turn.

**The cost.** None was measured.

**The test.** `so_it_is_while_it_receives_a_snapshot`, in `lab/sim/tests/repairs.rs`.
