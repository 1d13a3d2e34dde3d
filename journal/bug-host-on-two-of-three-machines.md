# A host used only two of the cluster's three machines

This bug is fixed if the third machine is drained, and **open** if it is down.

**How it showed.** It was found by giving the planner random orders and outages. A host's replicas should be on three machines whenever the cluster has three. In two
cases one machine had two of them, so a commit could be acknowledged with both of its disks on that machine.

- A node joined while only two machines were in service. Its new host was placed on those two.
- A host had two replicas on one of the cluster's two machines. A third machine joined while the other was out of service, and took over the wrong replica.

In both cases the replicas spread by themselves once three machines were in service.

**The cause.** The planner took a replica off a shared machine only for an active node.

**The fix.** It now takes a drained node that is running, if no active one will do (`spread` in `placement/plan.rs`).

**The cost.** A drained node can be given a follower. It already kept those that had no other machine to go to. That can happen after `tessel drain` has returned, for
example when a node joins. If the drained node is then switched off, the host runs on two replicas until it returns, where it used to run on three on two machines.

At first a host that was still growing from one replica took the drained node too. If that node had been switched off but was not yet absent, the host stayed on one
replica until the node returned. Such a host now grows first, and spreads afterwards.

**What is open.** A new replica must hear from every replica of its host, so no host can be founded with, or move beside, a replica on a machine that is down. While
only two machines run, the choice is between three replicas on those two and a host that waits. Refusing the join would not do either: `tessel remove` refuses to
leave too few nodes, so an operator may need that join to get rid of the lost machine. A joiner's host is also on two machines for the moment that it takes to
spread to a drained node.

**The tests.** `a_drained_node_is_better_than_a_shared_machine`, `a_host_with_one_replica_does_not_wait_for_a_drained_node` and
`hosts_spread_to_three_machines_once_the_outage_ends`, in `placement/tests.rs`.
`a_node_that_joins_during_an_outage_gets_a_host_on_three_machines` is expected to fail.
