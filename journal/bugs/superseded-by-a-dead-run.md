# A node was superseded by its own dead run

**How it showed.** In seeds with `--twins`, where half of all starts read a wall clock of zero, a node with no twin sometimes exited as superseded. No data was lost.

**The cause.** It came with [runs](two-processes-as-one-node.md). A run's generation is its start time, unless its disk has a greater one. If the disk lacks the last run and the
clock is behind, that dead run looked like one that started while this one waited for its peers. The node then gave way.

**The fix.** That rule must stay, or an original that had been cut off since it started would take the node back from its replacement, with an old disk. But it
no longer rests on the node's own clock alone. The peer that refuses a run now says how old the rival is: by its monotonic clock if it has met the rival, and otherwise by
its wall clock. The node gives way only if the rival is younger than itself by that account too. Safety never depended on this choice.

**The cost.** The message that compares runs has a new field.

**What no rule can do.** If the node's disk is old, its peer has restarted too, and both their clocks were set back by about the dead run's age, then every disk and clock
reads exactly as if a replacement had started meanwhile. The node then exits, with its data safe and an error that says what to do.

**The tests.** `a_node_whose_clock_is_a_little_behind_is_not_superseded_by_its_dead_run` in `lab/sim/tests/twins.rs`, and for the other side,
`an_original_that_is_still_waiting_gives_way_to_its_replacement` in `node/fencing.rs`.

**The simulator.** A seed fails if a node exits as superseded although no greater run of it had started (`stop_superseded`).
`an_exit_as_superseded_for_no_reason_is_noticed` shows that check failing. An exit for a dead run that really is greater passes, so only the story above guards against that.
