# A call that left a batch had seen a later commit without an earlier one

**How it showed.** The check of the promises broke S3 with `all --seconds 120 --nodes 3 --languages all --tls --seed 5211`, while
no fault was active. An attempt that was later rerun read one call's new value of `hot0`, and the old value of `hot1`. Another call
then changed `hot1`, and a reader committed with the new `hot1` and the old `hot0`. So the attempt had seen the later of two
commits without the earlier (P2). The commits themselves were strictly serializable, and no result was wrong.

**The cause.** The attempt was answered from a [batch](../docs/architecture.md#batches): a snapshot of both variables, and on top of
it a member's write of `hot0`. It then did not become a member. A batch validates only what its members have read, and lets go of
its other keys as it commits. So `hot1` could change before the batch took its place in the order.

The attempt saw a true snapshot and one whole transaction, run on that snapshot. So any invariant that every transaction keeps held
in what it saw, which is all that the simulator's `consistent` check asks. But P2's small print allows that only for a commit that is never applied.

**Open.** No fix has been tried yet. The missing rule is that a batch validates every key that it has shown beside a speculative
value, even to a call that left it. That would add those keys' hosts to its participants, and so make
[waits for an unneeded host](bug-batch-waits-for-another-host.md) commoner.

**The test.** `known_issue_a_call_that_leaves_a_batch_has_seen_a_state_in_the_order_of_commits`, in
`lab/sim/tests/stories/batches.rs`, is expected to fail.
