# A node that returned joined its stand-in on one machine

**How it showed.** It was found by giving the planner random orders and outages. Node 1 was absent or drained, and its host moved to node 4, on the same
machine. Node 3, on the third machine, was then absent or drained, and node 1 came back. The host went to nodes 1, 2 and 4, although the cluster had three
machines. A commit could then be acknowledged with both of its disks on one machine, and be lost with that machine.

**The cause.** There were two.

- The planner put the returning home first, and kept every active replica. [An earlier fix](called-off-move-crowds-a-machine.md) dropped the stand-in,
  but only while the move to it was unfinished.
- When it had too few running nodes, it filled an order with any of the lost ones, even one that shared a machine with a node in the order. If that lost
  node came back, the order was carried out.

**The fix.** A node that shares a machine with the host's first node stays only if the host has already settled on both. That replaces the special case for a
move that is called off. Among lost nodes, the planner prefers those that have a machine to themselves (`mend` and `make_do` in `placement/plan.rs`).

**The cost.** If the third node is absent, the host goes home only when that node returns or another machine joins. Until then it is served by its two running
replicas, as in any other outage. At first the home had a new replica that waited meanwhile, which was [a bug too](returned-node-waits-for-a-lost-one.md).
A node that is being removed also keeps its replica if the only other place for it is the home's machine.

**What is left.** A node that joins while only two machines are in service gets a new host on those two, since the host could not start with an absent replica.
Its replicas spread when a third machine is in service again. That has [a file of its own](host-on-two-of-three-machines.md).

**The tests.** `a_home_that_returns_puts_no_second_replica_on_its_machine` and `a_follower_that_returns_does_not_join_its_stand_in_on_one_machine`, in
`placement/tests.rs`.
