# A relay that was far from the leader in the map was never found

**How it showed.** Among 13 simulated nodes, node 1 was cut off from every peer but one, and had a call parked on
a host that node 2 led. If that peer was one of nodes 3 to 9, a commit woke the call within 350 ms. If it was node
10, that took 2.6 s. If it was node 11, 12 or 13, the call had not woken after 20 s (P4).

**The cause.** The search for a [detour](parked-behind-a-broken-link.md) asked only the nine nodes that follow
the silent one in the map, so that one dead node does not make all the others dial it. Those need not be the nodes
that the silent one still hears.

**The fix.** The nine now begin with the nodes that share a host with the silent one (`relays_to` in `node/detours.rs`). A
gateway that hears those is found through them. One that does not has replicas with no leader, so it knows that it may be cut
off. It then [tells its workers to move](parked-on-a-node-that-is-cut-off.md), and itself asks every member in turn to relay.

**The cost.** A node that has a replica with no leader asks three more members every 400 ms, for each peer that it suspects, and
each dials that peer. A worker that cannot move, because it is the node or shares the node's broken links, waits for that search.
Among 20 nodes it takes under 3 s, and it grows with the cluster.

**Open.** So P4 is still missed for such a worker, if its node has lost all but a few distant links. Asking everyone at once would
have each cut-off node dial the whole cluster. `known_issue_a_worker_that_cannot_move_wakes_through_any_relay` shows it.

**The tests.** `a_parked_call_wakes_through_a_relay_that_is_far_from_the_leader`, in `lab/sim/tests/wakeups.rs`, now tries
every relay. The two after it have a worker that cannot move, and a gateway that sees nothing wrong.
