# `tessel remove` waited for ever for a move to a lost node

**How it showed.** Of four nodes, node 4 was dead, and node 2 was being removed. Its replicas were ordered to node 4. `tessel remove 4 --gone`
then never returned, since those orders stayed in force. The hosts were served throughout, and nothing was lost.

**The cause.** With no good node left, the planner makes do with one that is running. It looked only among the nodes of the last order, and that
order had already left node 2 out. So it chose the lost node again.

**The fix.** It also looks among the nodes that still have a replica (`make_do` in `placement/plan.rs`). The moves are called off, and the
commands end and say that nothing more can move. The removal goes on once another node joins. At first this could leave two replicas on one machine,
if a third node was lost during a move within that machine. So a replica does not stay on a machine that the order has given another.

**The cost.** None.

**The tests.** `a_leaver_keeps_its_replicas_if_the_node_that_was_to_take_them_is_lost` and
`a_replica_that_is_moving_does_not_stay_on_the_machine_that_it_moves_to` in `placement/tests.rs`.
