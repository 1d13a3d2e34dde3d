# A parked call was not woken behind a broken link

**How it showed.** Among five nodes, the one link between a worker's node and a host's leader was cut. A
commit to the variable that the worker was parked on never woke it (P4), and `tessel status` listed no
problem. Among three nodes the wake took 7 s.

**The cause.** News went only over the direct link, and a parked call sends nothing. A gateway probed the
hosts that are parked on only while one of its own replicas had no leader (`gateway/transport/cut_off.rs`). It
then told its workers to move only after 5 s.

**The fix.** Two nodes that cannot hear each other take a detour through a third (`node/detours.rs`). The
leader's news is unacknowledged, so it suspects the gateway, and calls it through other nodes. Both then turn
to a path that works, and treat the turn as a broken link, so the news is sent again. Moving the worker was the
other choice. It would need constant probes, and would not help a program that is its own node.

**The cost.** The messages between nodes have a new kind, `Envelope`. A node that waits for a dead peer sends
four more small messages at most every 50 ms, and soon every 400 ms. Each turn makes the commits that are on
their way between the two nodes resolve as after a broken link. A detour adds a hop, and is reviewed every 5 s.
It goes through only one node, [among nine](distant-relay-is-not-found.md). A worker whose node has no
relay to the leader [has to move](parked-on-a-node-that-is-cut-off.md). `tessel status` does not show a detour, though both
nodes log it. A link that has become slow, or keeps failing, may be left and taken again at every review. Each break of the link to
a relay is a turn too, and under loss there were 14 a second. Only one in 5 s is logged for each peer.

A relay decides nothing, so its map may be stale. A host's only replica on an old disk is kept from serving by its witnesses, through a
relay as on a direct link (`nor_does_such_a_disk_serve_anything_through_a_relay` in `lab/sim/tests/membership.rs`).

**Three flaws in the first version.**

- The search went through every member in turn, so among 80 nodes all 79 ended up dialling one dead node. It now
  keeps to nine (`only_a_few_nodes_are_asked_to_relay_to_a_dead_one` in `lab/sim/tests/scale.rs`).
- Too many large requests in envelopes broke the link, and repeats were sent twice. They now follow the rules for
  bare ones (`so_are_requests_that_take_a_detour` and the next test in `pieces/tests.rs`).
- An idle detour outlasts the fault, and the gateway ignored its own link meanwhile. So it missed the leader's death,
  and [was not woken after an override](no-wake-after-an-override.md). It now probes the leader
  (`so_does_one_that_was_parked_through_a_relay`).

**The test.** `a_parked_call_wakes_behind_a_broken_link` in `lab/sim/tests/wakeups.rs` cuts the link each way
and both ways, among three nodes and five. The tests after it kill the relay, mend the link, and lose the
detour's own messages. Seeds with `--links` check every promise of safety amid such cuts.
