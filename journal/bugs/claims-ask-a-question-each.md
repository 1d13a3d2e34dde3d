# Some runs of claims take quadratic time

**Found by** an outside test of work queues.

**The cause.** A question to the host carries all the attempt's writes to the queue. Runs of claims shared a question, but only while
the host could foresee them. It offers none of the attempt's own jobs, and cannot know which grouped jobs the body will finish.

**The fix.** After four claims, an attempt keeps the queue's front: its own records and the reserved jobs, in the structure that hosts use. It also keeps a bound on the
priority of every job that it has not seen, and claims for itself while that bound allows (`worker/src/work_queue/runs.rs`). No message has changed.
For 400 claims, the questions now carry 1,000 to 9,000 writes in all, where one for each claim carries 80,000 or more. If own and stored jobs alternate by priority in 60 groups, they carry 60,000.

**What it cost.** A run may reserve half as many jobs again as it claims, as before. It reads the count of each group from which it claims a job of its own.

**Still open.** The front is fetched again after a change by id, an undone write to a queue, or the end of a grouped lease from an earlier transaction. A job that was put straight back asks
the host too. A body that does one of these between every two claims is still quadratic. A host that kept each attempt's view would cover all of those, but only on a queue that no one else changes.

**The tests** are in `lab/sim/tests/stories/runs_of_claims.rs`. One checks each claim of a thousand generated transactions against a plain list, one counts the writes, and
`known_issue_claims_that_alternate_with_the_ends_of_earlier_leases_carry_a_few_writes` is the expected failure.
