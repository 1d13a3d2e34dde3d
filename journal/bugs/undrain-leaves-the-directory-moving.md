# `tessel undrain` left the directory moving

**How it showed.** It was found by reading, and then shown in the simulator. In a cluster of two, node 2 was dead, and node 1 was drained. Its own host and
the directory were ordered to node 2. `tessel undrain 1` called off the first move and not the second, although a drain is in force only until then.
The move stayed stuck, and the directory's only replica was to go to node 2 whenever that returned. Nothing was lost.

**The cause.** Nothing calls a move off as such. The planner starts from the last order, and puts the host's home first if that is active. The directory
has no home, and nor has the host of a removed node, so nothing drew them back.

**The fix.** A host with no active home belongs on the node where it last settled, if that node is active (`mend` in `placement/plan.rs`). This changes
nothing for a host that is not moving. It also applies when an absent node returns before the move away from it has ended.

Moves of the node's followers still go on after `undrain`, for every host alike, and a directory that has arrived elsewhere stays there.
[The guide for operators](../../docs/operating.md#drain-a-node) now says what is called off.

**The cost.** None.

**The tests.** `undraining_calls_off_the_move_of_the_directory` in `lab/sim/tests/membership.rs`, and
`a_node_that_is_undrained_keeps_every_host_that_has_not_left_it_yet` in `placement/tests.rs`.
