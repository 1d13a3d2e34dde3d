# A call was applied twice after `tessel gone`

**How it showed.** A worker's commit was applied, its answer was lost, and the worker was paused. An operator took its machine for lost, and ran
`tessel gone`. When the worker resumed, its `add(1)` succeeded, and had added 2. The operator's guide admitted this, but the program could not tell.

**The cause.** A host drops the records of a worker that is gone. The worker took "no record" to mean "not applied", and ran its body again.
`resolve` already knew better, but a call's own commit did not go that way.

**The fix.** A host that may have dropped the record says so in its vote (`Vote::PerhapsForgotten`). The call then asks the hosts as `resolve` does. It
reruns if one of them rules that out, and otherwise ends with `InDoubt`, since nobody can know the outcome any more. This is the rule `ForgottenIsNotRerun`.

**The cost.** Votes and refusals each have a new kind. A worker that resumes after minutes, with a commit that was never applied, may need an answer from
a host at which it is enrolled before it reruns. Rust's `atomically`, which has no way to return a doubt, panics instead.

**The tests.** `forgotten_is_not_rerun` in `lab/sim/tests/forgetting.rs`, and for a worker that nobody declared gone,
`a_worker_that_was_only_paused_reruns_a_commit_that_was_never_applied`.
