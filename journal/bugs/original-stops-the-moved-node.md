# A restarted original stopped the node that had moved

**How it showed.** Two of three machines lost power, and one of their nodes was moved by a copy of its folder. When the power came back, the
original started too, and at first reached only the peer that had missed the move. Both processes then exited, and the moved one's folder
was marked `superseded`. No data was lost. Before [runs](two-processes-as-one-node.md) were added, only the original had exited.

**The cause.** There were two orders, and they disagreed. By its address claim the moved process was the later, and by its run the original was.

**The fix.** Runs are ordered by their address claims first (`node/fencing.rs`). The argument for safety holds for any order. A run that hears of
a rival with a later claim outbids it only once its own map has that claim, and so shows that the node is still at this address.

**The cost.** A run has one more field, on the wire and in `store/runs`. A node that comes back with a folder from before a move waits for a
peer's map before it is answered.

**The tests.** `an_original_that_restarts_at_its_old_address_does_not_stop_the_node_that_has_moved` in `tessel-cli/tests/processes/twins.rs`.
`tessel torture` moves nodes away and back, and then gives them old folders. The simulator changes no addresses.
