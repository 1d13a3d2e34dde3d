# A parked call stayed on a silent node while another call waited there

**How it showed.** It was found by reading, in a search for the cause of [another late wakeup](check-blocked-its-rust-worker.md). In the simulator,
a worker had one parked call, and another whose read was waiting for a host. Its node was then paused, and the parked call was not woken
within a second of a commit (P4). It could take 2.1 s for the worker to leave that node.

**The cause.** A worker pings less and less often while a query waits, down to once in 1.6 s, so that a long line does not flood its
node. That schedule replaced the parked call's, which is a ping after 300 ms of silence.

The same rule was missing on a new connection. A worker's patience doubles with each hang-up, up to 8 s, but not while it has a parked call.
A call counted as parked only once its request had been sent again, so the wait for a node's welcome had the full patience.

**The fix.** Whatever else a worker is waiting for, a parked call's limits hold too. It pings at the earlier of the two times, and
a park that has yet to be sent counts while it waits for a welcome.

**What the fix first missed.** The silence was counted afresh from the first message that the worker sent while the query waited, even a
heartbeat. So it could still take 1.1 s to leave the node. A parked call's 300 ms now run from when the node was last heard.

**The cost.** A worker that has both a parked call and a waiting query pings a silent node three times a second, as one that is only
parked already did. One that uses shared memory does so only after its node has stalled. No format changed.

**The tests.** `a_parked_call_leaves_a_paused_node_though_another_call_has_been_waiting_there`, in `lab/sim/tests/wakeups.rs`.
`a_query_that_waits_in_line_does_not_keep_a_parked_call_on_a_silent_node` and the two tests after it are in `worker/tests/connections.rs`.
