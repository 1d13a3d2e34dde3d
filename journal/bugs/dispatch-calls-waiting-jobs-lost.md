# An overloaded `dispatch --real` failed its checks of bins and jobs

**Found by** runs that were offered 60,000 a second, and were stopped 4 s after their load.

**The cause** was in the checks. A job that was still in its queue counted as lost. A job that came again counted as doubled if its first
worker's pick had been given up, and so had not learnt that its lease had lapsed. The check of bins no longer fails, even with release 0.3.
It is not made if a worker fails as it stops, which [was mended before](../fleet-of-0.3.md#two-faults-of-the-benchmark).

**The fix.** The run reads its work queues back. Each job that was not picked must be there once, with exactly the tries that workers saw.
A separate check fails if any job is left. Order is judged too: a claim may pass only as many jobs as other workers can be using.

**The result.** Three runs at that rate, on a busy machine that did 10,000 to 14,000, passed the checks of bins, jobs and order. One of them
lost a node. All failed the checks of speed, including that of wakeups, since they claimed under 300 of 13,000 jobs.

**The tests.** `a_job_that_was_not_picked_must_be_in_its_queue_once_with_the_tries_that_were_seen`,
`a_claim_may_pass_only_as_many_jobs_as_others_can_be_using`, `real_dispatch_with_leases`.
