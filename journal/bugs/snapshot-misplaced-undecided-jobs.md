# Snapshots listed jobs under ids that they never had

**Found by** an outside test of snapshots. Workers put jobs in transactions that also used another host. A fifth of the ids in snapshots found no job, and one snapshot had jobs in another order.

**The cause.** An image committed its undecided transactions by itself, with a new clock. A job's id and place, and the end of a delay, depend on the commit's timestamp,
on the leader's clocks, and on the later commits that have overtaken the decision.

**What would not do.** Giving the image the leader's first timestamp and all the votes mends most ids. But no image can know which commits will overtake a decision, or whether the leader will change.

**The fix.** The leader notes all that as it applies such a part. A snapshot's image waits until that is durable, and then does the same (`host/src/participant/settling.rs`). If the leader changes first, the cut starts again.

**What failed.** Seeds of `--trees` then tripped the assertion that a part's reads are current as it is applied. A placing had raised a version in the image, with no change of content. An image now asserts
that before any placing (`an_image_applies_a_reader_whose_version_a_placing_has_passed`).

**The cost.** A snapshot opens only once those decisions are durable, which is usually before it would have opened anyway. If a gateway has died, it waits for the recovery. Commits do not wait.
A backup does not wait either, and uses the leader's notes only if it has them all.

**The test** is `a_snapshot_lists_undecided_jobs_as_the_leader_does` in `lab/sim/tests/stories/jobs.rs`, with 256 mixes of late and overtaking commits. It fails without `ImagesFollowPlacings`.
