# Removing a node could put two replicas on its machine

**How it showed.** Random orders were given to the planner. A node was drained or removed while one of its hosts' other nodes was absent or drained. A node on the
leaver's machine got a replica, the leaver kept its own, and the third machine lost its replica. Losing that one machine could then have lost confirmed writes.

**The cause.** When no good node was left, the planner kept any unwanted node that was running, without looking at its machine.

**The fix.** In a cluster of three machines or more, such a node comes last if its machine is to have another replica (`make_do` in `placement/plan.rs`).

**The cost.** The move now waits for the absent node, and `tessel remove` fails until that node is back or has been replaced.

**The test.** `a_leavers_machine_gets_no_second_replica` in `placement/tests.rs`.
