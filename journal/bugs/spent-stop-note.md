# A paused original handed back a stop note that was out of date

**How it showed.** Node B stopped cleanly and left [its note](../clean-stops.md) with node A, which was paused and replaced. B came back, and the
host went on. Later B returned with an empty folder, got the note from the woken original, and the two served old data.

**The cause.** The note's proof assumed that its custodian is one process.

**No rule keeps both the note and safety.** Compare two histories, in each of which B stops, and later starts from the disk of that stop and reaches only A's first process.

1. Nothing happened in between, and the third node is dead. The note was meant to let B serve here.
2. A was replaced, B ran and committed with the replacement, and then B's disk was put back. Serving here gives wrong answers.

B's disk and A's first process are the same in both, so neither can tell which it is in. To rule the second history out, no replacement of A
could ever join until A's first process was proven dead. Then one lost disk could stop a host with all its nodes running, which is worse. A lease
would rest on clocks, and a mark on the disk is put back with a snapshot of the disk.

**The fix.** The note is gone, with its eight rules. Every restarted replica waits for all the others.

**The cost.** With one of three nodes dead, a second that is restarted waits for it, until an operator overrides that. The override loses nothing
if the disk is intact. The documents had promised that restart, so it is listed as a known issue. Larger clusters replace a dead node's replicas by themselves.

**The tests.** `a_clean_stop_gives_the_original_no_way_to_vouch_for_a_peer` in `lab/sim/tests/twins.rs` is the second history. The first is the expected failure
`known_issue_with_one_node_dead_the_others_come_back_from_clean_stops_with_any_disk`. The fault tests that restart a node beside a dead one keep their faults,
loads and audits, and now give the override.

**One test changed more.** The one of a copy from an earlier clean stop gives no override, and restarts the dead node instead. It now takes its
copy with all three nodes alive, and no longer begins with a clean restart beside the dead node.

**Since then.** [Logging the dead member out](../dead-nodes.md) has brought that restart back, and those tests again give no override.
