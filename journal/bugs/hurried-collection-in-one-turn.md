# A hurried collection ran in one turn

**How it showed.** A collection that was behind its schedule, and had only its own node to ask, served nothing
else until it ended. It was found by reading, after [sparse arrays](sparse-arrays-in-collections.md) had
stalled a node that way. An array with a reference on each of 32,000 pages took 83 turns for 2,000 requests.

**The cause.** A hurried collector did not rest between slices. The reclaimer delivers its own node's messages
at once, and polls the collector again after each. So slice followed slice within one turn of the event loop.

**The fix.** A hurried collector rests for a microsecond. Time stands still within a turn, so that ends the turn.

**The cost.** One pass of the event loop for each slice of a hurried collection.

**The test.** `a_hurried_collection_reads_a_large_array_over_many_turns` in
`lab/sim/tests/reclaiming/leaks.rs`.
