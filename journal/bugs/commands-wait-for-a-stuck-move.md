# Commands waited for ever for a move that could not end

**How it showed.** A cluster was growing from one node to three when the third was lost, and `tessel remove 3 --gone` never returned. Nor did `drain` or
`undrain` in a cluster of two with one node dead. Nothing was lost, and the only host without a leader was the dead node's own.

**The cause.** A command watched until no move was left. But a move needs every node that is to have a replica, and there may be no other to choose.
The planner also ordered such moves just to even out the load, for hosts that had a replica on an absent node.

**The fix.** A command ends at once if every remaining move needs a node that is absent or gone, and after 90 seconds if every one is held up in another way.
`drain` then fails, as `remove` does. The orders stay in force, and are carried out when a node returns or joins. Load is evened out only for hosts
that have all their replicas.

A command still waits for each host's home to take the lead, even beside a stuck move. That wait too ends after 90 seconds, since a home on a slow machine
may never be given the lead.

**The cost.** None.

**The tests.** `commands_end_while_a_growing_host_waits_for_a_lost_node` in `tessel-cli/tests/processes/membership.rs`, and
`load_is_not_evened_out_while_a_host_lacks_a_replica` in `placement/tests.rs`. The tests in `tessel-cli/src/membership.rs` cover the 90 seconds,
with made-up surveys and times.
