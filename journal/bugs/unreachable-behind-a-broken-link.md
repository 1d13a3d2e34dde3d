# Calls to a healthy host failed behind a broken link

**How it showed.** Eight threads wrote to a host, and the one link between their node and its leader was cut.
The host had all its replicas, and the worker could reach every node. Yet calls failed as `Unreachable`, which
the guide keeps for a host that has lost its majority. Nothing was applied, so no answer was wrong.

**The cause.** A gateway talked only to the leader itself. After 5 s without one it calls the host unreachable,
and fails the reads that wait for it. That same answer is what makes the worker look for another node
(`link/detour.rs`), so the move came too late for those calls.

**The fix.** The gateway and the leader [take a detour](parked-behind-a-broken-link.md) through a third
node. A gateway that does not know who leads also suspects each replica that leaves its probe unanswered, and
so finds a leader that was elected behind a link that was already broken.

**The cost.** That of the detour. While a gateway searches for a leader, it also pings the silent replicas.

**The test.** `a_call_reaches_a_healthy_host_behind_a_broken_link` and
`a_gateway_finds_a_leader_that_is_elected_behind_a_broken_link` in `lab/sim/tests/wakeups.rs`.
