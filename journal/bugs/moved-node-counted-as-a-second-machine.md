# A node that had moved counted as a second machine

**Found by** an outside test of the core, from a lead in this journal.

**How it showed.** Two of five machines were down, and a third's node was started beside another member. The directory had no majority, so the
map kept the old machine. The two nodes confirmed a write, which was lost with that one machine's disks.

**The cause.** Replicas took part at once, and the machine was recorded in the background.

**The fix.** A node that starts under another machine's name joins no host that has other replicas until a map has it there. The directory is exempt, since it must
record the move. A leader may hear of that map a moment later. Commits that only the moved folder and its new neighbour had are on one machine for such a moment in any case.

**A first version** went only by the maps that the node adopted. An outside test gave each of several neighbours its own new name, and they renamed each other.
A node that skipped its own map then waited for good. Now that map counts even if it comes late. That test's script showed this in about one restart in six.
`crates/protocols/node/tests/renaming.rs` gives a node the two maps in the wrong order, and fails with the first version.

**The cost.** A restart under a new name, as of a container with no `TESSEL_MACHINE_ID`, takes one commit of the directory longer, and waits while that has no majority.

**The tests.** `a_node_that_moves_while_the_directory_is_down_is_no_second_machine` failed before the fix. The test after it renames every machine at once.
