# A host that had moved took a superseded process back

**How it showed.** It was found by reading, and two stories then gave a read that missed a confirmed write. Node A was replaced while it was paused. The
replacement joined a host, as a voter or as a newcomer, and was then paused in its turn. The host moved off A, and then off every node that knew of the
replacement. It was then given a replica on A again, and the original process took that place and committed a write. The replacement woke, and made a majority
with the replica that lacked the write.

**The cause.** Questions and answers carried only the [runs](two-processes-as-one-node.md) of nodes that had a replica of the host. So the host's new
replicas were never told of the replacement. The replacement had already joined, so it waited for no one when it woke.

**How likely it is.** Very unlikely. The original must reach no node that knows of the replacement, and the new replicas must not hear of it through any other host.

**The fix.** Questions and answers carry every run that the sender knows, except those of nodes that have left the cluster (rule 5 in `node/fencing.rs`). A
[briefing](newcomer-and-original.md) therefore hands them on to each new voter.

**The cost.** A question or an answer grows by about 20 bytes for each node of the cluster that its sender has heard of. They are sent only while a replica
starts, moves or lacks a link. One waits for a flush if it tells of any run that is not yet saved, which now happens more often. No format has changed.

**The tests.** In `lab/sim/tests/twins.rs`, `a_host_that_has_moved_away_from_a_replaced_voter_still_refuses_the_original` and
`a_host_that_has_moved_away_from_a_replaced_newcomer_still_refuses_the_original` show the rule `RunsOutliveReplicas` to be needed.
