# Groups did not take turns within a transaction

**Found by** an outside test of the fixes.

**How it showed.** When each job was claimed and finished in one transaction, all 200 of one group came before any of another. In batches of ten claims, the second group got one. Release 0.3 does the same.

**The cause.** A group used its turn only when its count of leases rose. And all of an attempt's writes have one version, so turns tied.

**The fix.** Turns within one version go by the order of the writes (`shapes/src/jobs/order.rs`). A worker sends its claims in the order in which it made them, both in its
questions and in its commit. If one of them has already ended, an empty write to an unused index comes first, and says that claims follow. No format changed, and turns are still only
a hint that is not stored. Both the client and the nodes need 0.4.

**The cost** is that one write, in a commit that ends its own claim.

**The wrong guess** was that any removal of a group's first job could count as its turn. A group would then have starved while its oldest jobs were being cancelled.

**The tests.** `groups_take_turns_however_many_jobs_a_transaction_claims_or_finishes` compares every claim with a model. It, `groups_take_turns_in_the_transaction_that_submits_their_jobs`
and `a_group_keeps_its_turn_when_its_first_job_is_cancelled` are in
`crates/tessel/tests/library/jobs.rs`. Python has `test_groups_take_turns_though_each_job_ends_as_it_is_claimed`.
