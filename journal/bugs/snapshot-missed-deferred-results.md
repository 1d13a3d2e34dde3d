# A snapshot gave handles on deleted variables, beside deferred takes

**Found by** an outside test of reclaiming. Workers ran `write_result(take_later(queue))` across two hosts, with handles as items.
One in seven of the handles that open snapshots showed there raised `NotFound`.

**The cause.** An image pinned the references in its undecided commits. But a commit that stores a result has no value until the image is
settled. The live cell got a version after the cut, so nothing pinned the item when that cell was overwritten.

**The fix.** An image pins the results that its host has recorded at the cut, and also those that it is settled with. The first covers the time until the image is
settled. The second covers the case in which the decider's image ends first.

**The cost.** A snapshot keeps the items of all the deferred takes that were unreleased at its cut.

**The test** is `a_snapshot_keeps_the_item_that_a_deferred_take_was_passing_to_another_host` in `lab/sim/tests/reclaiming/cuts.rs`. It fails without
`ImagesKeepResults`.
