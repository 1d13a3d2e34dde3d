# A relay that is far from the leader in the map is never found

**How it showed.** Among 13 simulated nodes, node 1 was cut off from every peer but one, and had a call parked on
a host that node 2 led. If that peer was one of nodes 3 to 9, a commit woke the call within 350 ms. If it was node
10, that took 2.6 s. If it was node 11, 12 or 13, the call had not woken after 20 s (P4).

**The cause.** The search for a [detour](bug-parked-behind-a-broken-link.md) asks only the nine nodes that follow
the silent one in the map (`NEIGHBOURS_TRIED` in `node/detours.rs`), so that one dead node does not make all the
others dial it. With no relay, the worker has to move, as if its node were
[cut off from all its peers](bug-parked-on-a-node-that-is-cut-off.md). A simulated worker does not do that.

**Open.** No fix was tried. The search could also ask a few of the nodes that the caller has lately heard from.

**The test.** `known_issue_a_parked_call_wakes_through_a_relay_that_is_far_from_the_leader`, in
`lab/sim/tests/wakeups.rs`, is expected to fail.
