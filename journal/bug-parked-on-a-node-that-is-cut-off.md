# Wakes are late while a node is cut off from all its peers

**How it showed.** Every link between a worker's node and its peers was cut, and the worker could still reach
all the nodes. A commit to the variable that it was parked on did not wake it within a second (P4).

**The cause.** A [detour](bug-parked-behind-a-broken-link.md) needs a node that both ends can reach. Without
one the worker has to move. Its gateway looks at the hosts that are parked on only every 2 s, and tells workers
to move only once a host has been unreachable for 5 s (`gateway/transport/cut_off.rs`). A call that waits
meanwhile can fail as `Unreachable`.

**Open.** No fix was tried. A node whose replicas have all lost their leaders, and whose calls through other
nodes go unanswered, could tell its workers at once.

**The test.** `known_issue_a_parked_call_wakes_though_its_node_is_cut_off_from_all_its_peers` in
`lab/sim/tests/wakeups.rs`. A simulated worker does not look for a better node, as the library's does, so a
fix must also teach the simulator to do so.
