# A host kept its one replica among three active nodes

**How it showed.** It was found by giving the planner random orders and outages. A cluster had three machines, and the only node of one
was drained or absent. Three nodes were active on the other two. Its hosts that had one replica did not get three until that node was
back in service. In a cluster of only those two machines, they would have.

**The cause.** In a cluster of three machines, the planner gave no machine a second replica. That rule keeps an outage from piling
three replicas onto the remaining machines. But it was also applied to a host that had only one.

**The fix.** Such a host now grows whenever three nodes are active, and spreads afterwards (`grow_anyway` in `placement/plan.rs`).
In 200,000 random histories of up to eight nodes, 1,398 used to end with such a host, and none does now. Those histories leave out
the [witnesses](../../docs/recovery.md#old-folders): a real host grows only once every permanent node has saved the order. So if the third
machine is down, the move is now ordered, but it waits for that machine or for an override, as `tessel status` says.

**The cost.** The host has [two replicas on one machine](host-on-two-of-three-machines.md) until a third machine runs, and is not served
if that machine fails. Like any growth, the move waits if one of its nodes is lost and no other can stand in. A move of the one replica
off a drained node then waits with it. The host is served while its move waits, but the nodes that are to get its replicas fail `/ready`.

**The tests.** `hosts_grow_on_two_machines_while_the_third_is_drained` and `a_host_with_one_replica_does_not_wait_for_a_lost_machine`,
in `placement/tests.rs`.
