# Two seconds without file descriptors ended a program's node

**Found by** an outside test of programs that are nodes.

**How it showed.** Every later call said that no node could be reached, and nothing was printed.

**The cause.** The store retried only a full disk. Its error went to `tracing`, to which such a program does not listen.

**The fix.** The store's threads wait for a descriptor wherever they open something (`descriptors.rs`). A node that stops for another reason says so on standard error, if no log takes the message.

**What it cost.** Commits wait for as long as the lack lasts.

**The tests.** `test_a_programs_node_outlasts_a_lack_of_file_descriptors` and `test_a_programs_node_says_why_it_has_stopped`.
