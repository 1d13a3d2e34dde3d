# Garbage left memory late under overload

**How it showed.** In 6 overloaded runs of `tessel torture`, garbage took up to 12.2 s to leave memory,
against a limit of 3.75 s (P5). That limit is 15 of those runs' periods, as five minutes are of the shipped
period.

**The cause.** [Two causes](reclaiming.md#under-overload) were found and removed: a collector gave way to
calls for too long, and waited too long for a reply that was lost. Neither was traced in a run that failed.
The runs that passed afterwards prove little, because they timed eviction only once the faults were over.

**Open.** It has not been reproduced. In the simulator, 24 nodes were offered four times their capacity, on
slow cores and on a slow network, with a period of 250 ms. A killed worker's variables left memory within 0.6
s, and a paused worker's within 1.4 s. That try had no faults of nodes or links.

**The test.** There is none that fails. `overload_does_not_make_collections_late` in
`lab/sim/tests/overload.rs` passes.
