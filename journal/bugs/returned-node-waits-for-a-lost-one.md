# A node that returned was not ready until a lost one returned too

**How it showed.** It was found by comparing the planner before and after [an earlier fix](returning-node-joins-its-stand-in.md) on random histories, and
then seen in the simulator. Node 1 was absent, and its host moved to node 4, on the same machine. Node 3, on the third machine, was lost, and node 1 came back.
The host was ordered to nodes 1, 2 and 3, and node 1's new replica waited for node 3. The host was served meanwhile. But a node with a waiting replica fails
`/ready`, and `tessel drain` fails for a node that has a replica of a host whose move is stuck.

The same comparison showed a rarer case. A host was growing from one replica to three on two machines, when one of those machines was lost and a third joined. Its
order was changed to one that included the lost node, so it stayed on one replica.

**The cause.** A new replica must hear from every replica that stays. The planner knew that only when it began to even out load. Until the earlier fix, a host that
went home could drop the lost replica, at the price of two replicas on one machine.

**The fix.** A move that would only relieve active nodes is not ordered, or is called off, while it includes a lost node (`had_better_stay` in
`placement/plan.rs`). A host that has one replica keeps the active nodes of its order, even if two share a machine.

**The cost.** None, since those moves could not end.

**The tests.** `a_host_does_not_set_out_for_home_while_it_would_wait_for_a_lost_replica` and `three_replicas_on_two_machines_are_better_than_one_replica`, in
`placement/tests.rs`. `a_home_that_returns_puts_no_second_replica_on_its_machine` used to carry out the move that could not end. It now looks for the host at
home once node 3 is no longer absent.
