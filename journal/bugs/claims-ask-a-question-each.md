# Some runs of claims take quadratic time

**Found by** an outside test of work queues.

**The cause.** A question to the host carries all the attempt's writes to the queue. Runs of claims share a question, but only while
the host can foresee them (`worker/src/work_queue/runs.rs`). It offers none of the attempt's own jobs, and cannot know which
grouped jobs the body will finish.

**Still open.** No fix was built. The host would have to remember each attempt's writes, or the worker would need a copy of every
group's front.

**The expected failure** is `known_issue_claims_of_a_transactions_own_jobs_ask_a_few_questions`.
