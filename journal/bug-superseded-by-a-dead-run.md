# A node can be superseded by its own dead run

**How it showed.** In seeds with `--twins`, where half of all starts read a wall clock of zero, a node with no twin sometimes exited as superseded. No data was lost.

**The cause.** It came with [runs](bug-two-processes-as-one-node.md). A run's generation is its start time, unless its disk has a greater one. If the disk lacks the last run and the
clock is behind, that dead run can look like one that started while this one waited for its peers. The node then gives way.

**Why it is open.** Without that rule, an original that had been cut off since it started would take the node back from its replacement, with an old disk. That is worse, and needs no
wrong clock. To tell the two apart, a peer would have to show that the rival is alive.

**The test.** `known_issue_a_node_whose_clock_is_a_little_behind_is_not_superseded_by_its_dead_run` in `lab/sim/tests/twins.rs`.
