# The directory waited for a node that had been removed

**How it showed.** One simulator seed in 100,000, with `--twins --reshape`. A node was drained and dropped while most
nodes were slow to save their maps. The directory's replicas then lost power, and its leader came back with an old disk.
All three waited for the node that had left, so the map could not change until an override. Nothing was lost.

**The cause.** A restarted replica's log does not say that its last configuration was committed. Only a saved map tells
it that a node has left. The controller dropped a node once that map was on its own disk, but one disk may be lost.

**The fix.** It waits until two of the directory's replicas have saved that map (`DepartureIsSavedTwice`, in
`node/controller.rs`). An answer to a roll call now gives the epoch of the map on the sender's disk.

**What it cost.** A removal takes one more round of calls, about a tenth of a second. It waits for as long as neither
of the directory's followers can save a map, and no other move is planned meanwhile.

**The test.** `a_dropped_node_is_not_awaited_after_a_power_cut_and_an_old_disk`, in `lab/sim/tests/twins.rs`.
