# `/ready` passes before a replica has caught up

**How it showed.** It was found by reading. In the simulator, a follower misses 100 commits, and then hears
its leader's heartbeats before it gets their entries. Its status is one that `/ready` accepts. An operator who
then restarts another node leaves the host waiting until that follower has caught up. Nothing is lost.

**The cause.** `/ready` asks that each replica takes part, knows a leader, and has not been stalled for 5 s. A
replica that has restarted takes part once it has the log as of its start. It does not compare its log with
the leader's after that, and a leader tells it that it is behind only after a second with no progress.

**Open.** No fix was tried. A heartbeat could carry the end of the leader's log, and a replica would be ready
once it had reached an end that it had heard of lately. That changes the wire format, and must not make a busy
node's readiness flap.

**The test.** `known_issue_a_replica_is_not_ready_until_it_has_caught_up` in `lab/sim/tests/wakeups.rs`. It
checks the fields of the status that `/ready` goes by.
