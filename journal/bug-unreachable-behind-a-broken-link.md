# Calls to a healthy host fail behind a broken link

**How it showed.** Eight threads wrote to a host, and the one link between their node and its leader was cut.
The host had all its replicas, and the worker could reach every node. Yet calls failed as `Unreachable`, which
the guide keeps for a host that has lost its majority. Nothing was applied, so no answer was wrong.

**The cause.** A gateway talks only to the leader itself. After 5 s without one it calls the host unreachable,
and fails the reads that wait for it. That same answer is what makes the worker look for another node
(`link/detour.rs`), so the move comes too late for those calls.

**Open.** No fix was tried. Either a follower relays requests to its leader, or the gateway warns its workers
well before it fails their calls. The first would also serve [parked
calls](bug-parked-behind-a-broken-link.md), and workers that are their own node and so cannot move.

**The test.** `known_issue_a_call_reaches_a_healthy_host_behind_a_broken_link` in `lab/sim/tests/wakeups.rs`.
