# Some runs of claims take quadratic time

**Found by** an outside test of work queues.

**The cause.** A question to the host carries all the attempt's writes to the queue. Runs of claims share a question, but only while
the host can foresee them (`worker/src/work_queue/runs.rs`). It offers none of the attempt's own jobs, and cannot know which
grouped jobs the body will finish.

**Still open.** No fix was built. The host would have to remember each attempt's writes, or the worker would need a copy of every
group's front.

**A fix that was withdrawn.** In `f8cbf1b2` an attempt kept a copy of the queue's front after four claims, and chose from that. For 400 claims its questions
carried under 10,000 writes in place of 80,000. It passed a model with one user of the queue. But an outside test with four threads saw 11 of 5,581 claims lease
the attempt's own job ahead of an earlier one of its strict group. There were two causes, and the next attempt must mend both.

- The attempt relied on a later version of the queue's head than its front was made from.
- Its bound on the unseen jobs ignored those that other attempts had reserved.

A wrong order is worse than a slow one, so hosts choose again. The model stays, in `lab/sim/tests/stories/runs_of_claims.rs`. Beside it,
`a_bodys_own_job_waits_for_an_earlier_one_of_its_strict_group` has a second user, who commits or reserves the earlier job.

**The expected failure** is `known_issue_claims_that_alternate_with_the_ends_of_earlier_leases_carry_a_few_writes`.
