# A host used only two of the cluster's three machines

This bug is fixed, except for an outage that comes before hosts have spread to three machines, for which it is **open**. Such a host no longer
loses commits with one machine, since they [wait for a second](../two-machines.md).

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

**The fix for a machine that is down.** A new replica must hear from every replica of its host, so no host can be founded with a replica on such a machine. So the
join is refused, if the cluster keeps replicas on three machines and fewer are running (`lacks_a_machine` in `placement/enrolment.rs`). That was first ruled out, for
fear that an operator would need the join to get rid of the lost machine. But `tessel remove --gone` needs no spare node, and the join is accepted after it. A
machine counts only once it holds a replica for another node, and a joiner [waits before it gives up](join-refused-in-a-healthy-cluster.md).

**Its cost.** While only two machines run, no new node can join from either of them, and nor can a program that is a node with a new folder. So
`tessel replace --gone` cannot be given such a node. Members can still restart, and workers can still connect.

**What is open.** A cluster of two machines has two replicas of each host on one of them. If a third machine joins while one of the two is down, only two are running,
so no placement on running machines is spread. The hosts could only stop, though they are as safe as they were. To refuse that join would leave them the same replicas,
and keep out the machine that they need. A host that [grows from one replica](host-keeps-one-replica.md) during an outage is in the same position.

Leaving the third replica on the machine that is down would satisfy the test, and help no one. Every commit needs two machines, so the host would still stop with either
of the two that run. It would also have two running replicas in place of three, and so stop when any one node restarted.

A joiner's host is also on two machines until it has spread to a drained node. That takes a moment. A joiner calls each drained node that is not yet
known to be absent, so that one which has been switched off does not count as running. Each that is silent can delay the join by 2 s or more.

**The tests.** `a_drained_node_is_better_than_a_shared_machine`, `a_host_with_one_replica_does_not_wait_for_a_drained_node`,
`hosts_spread_to_three_machines_once_the_outage_ends`, `a_join_is_refused_if_an_outage_would_put_two_replicas_on_one_machine` and the test after it, in
`placement/tests.rs`. With real processes, `a_join_that_would_share_a_machine_is_refused_until_the_lost_machine_is_given_up` and
`a_join_does_not_count_on_a_drained_machine_that_has_been_switched_off`.
`known_issue_hosts_spread_to_a_third_machine_that_joins_during_an_outage` is expected to fail.

**Since 0.5** no cluster has this shape, since [a cluster is on one machine or on at least three](../founding.md). Commit 3eb9b55d has the code and the tests that this page names.
