# `/ready` passed before a replica had caught up

**How it showed.** It was found by reading. In the simulator, a follower misses 100 commits, and then hears
its leader's heartbeats before it gets their entries. Its status is one that `/ready` accepts. An operator who
then restarts another node leaves the host waiting until that follower has caught up. Nothing is lost.

**The cause.** `/ready` asked that each replica takes part, knows a leader, and has not been stalled for 5 s. A
replica that has restarted takes part once it has the log as of its start. It did not compare its log with
the leader's after that.

**The fix.** Every append and heartbeat says how far the leader has committed. A follower is `lagging`, and fails `/ready`,
unless it has reached a point that it heard of in the last two seconds (`replica/lag.rs`). A count of entries would
have made a busy node's readiness flap. The point falls if a later leader has committed less, or a follower would stay unready
after an override that lost entries (`a_follower_does_not_wait_for_entries_that_were_lost`).

**The cost.** A heartbeat and a replica's status each have a new field. A follower that is steadily over a second
behind, under overload, can fail `/ready`. `/health` is unchanged.

**The test.** `a_replica_is_not_ready_until_it_has_caught_up` in `lab/sim/tests/wakeups.rs`. It
checks the fields of the status that `/ready` goes by.
