# A brief stall during another node's stop left the cluster without a majority

**How it showed.** It was a race that could fail `python/tests/test_failure_costs.py`, whose thirty clusters run at once. One node is sent SIGTERM, and the
other two must serve. If one of those stalled for 600 ms just then, they would not.

**The cause.** A leader logs a lost member out at once when another is told to stop, so that the one that stops can come back without it. A member counted as lost after 600 ms
of silence. The pair that was left included the node that was about to exit, and the stalled node could not be taken back without it. So a stall of under a second cost the whole restart.

**The fix.** A member that is merely silent now gets 2 s. One whose machine has refused a connection, that has said that it is stopping, or whose disk is stuck, goes as soon as before.
A stopping node waits for 4 s at most, and the other half is for an election and two entries. The test is unchanged.

**Cost.** A stop that comes within 2 s of another machine's loss of power takes up to 1.4 s longer. The cluster serves meanwhile.

**What is left.** No limit can tell a stall from a death. A stall of over 2 s at that moment still has the same effect, as the manual says of a stop beside a dead node, and would fail that test.

**The test.** `a_member_that_stalls_while_another_stops_goes_on_serving`, in `lab/sim/tests/dead_nodes/pairs.rs`, fails without `StopsOutwaitStalls`.
