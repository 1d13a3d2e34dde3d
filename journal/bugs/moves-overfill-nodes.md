# A repair or a drain overfilled the node that took the replica

**Found by** an outside test of the operator's tools.

**How it showed.** Six nodes with disks of 300 MiB had two hosts of 115 MB. One node died, and its replica went to a node that then had no room
for a snapshot. That node was replaced in turn, and so on, until both hosts stood still for over ten seconds at a time. With
`--memory-limit 768MiB`, a drain or a death took another node to 810 MiB.

**The cause.** The planner chose a full node last, but it still chose one. It never compared a host's size with a node's free disk.

**The fix.** A node is given a replica only if it would then be short of neither disk nor memory (`placement/src/room.rs`). Each node tells the
controller its room and its replicas' sizes. The controller counts the replicas that are still on their way, and notes each refusal in the map. So the plan is still a
function of the map, `tessel drain` ends, and `tessel status` says which host waits for room. A new controller asks for the measurements before it plans.

A rule with no slack would leave empty hosts unrepaired beside short nodes, and would not let a full node be replaced by one of its size.
So hosts of up to 1 MiB may take a quarter of a reserve, and repairs 16 MiB of it.

**What it cost.** A host that fits nowhere stays on two live replicas until there is room. A new controller puts off its plan for up to a second if a node is silent.
Format 0.4 has a new message, and the map a new field, which clients of 0.3 ignore. So the rule begins once an upgrade is finalised.

**Its limits.** Sizes in memory are estimated from samples, with the last snapshot's size as a floor, and are up to six seconds old. An order is not taken back if its host or its destination grows during the copy.
`tessel rebalance` compares a replica only with its destination's memory.

**The tests.** `a_repair_or_a_drain_waits_until_some_node_has_room`, `no_order_makes_a_node_short_and_room_ends_every_refusal`.
