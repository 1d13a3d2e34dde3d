# A job that others kept looking up kept its lease

**Found by** an outside test of the core. Release 0.3 has it too.

**How it showed.** Many transactions looked one job up by its id, and wrote on another host. Its lease of half a second was still held ten seconds later. A delay was as late.

**The cause.** A queue's alarm passed over a job that any undecided transaction used, and tried again later. With overlapping readers there was never a moment without one.

**The fix.** Such a job now waits in the scheduler by itself, as an expired entry of a map already did, and later readers wait behind it. Both share one mechanism in `host/src/alarms.rs`.
The invariant is unchanged: a stage ends only by a commit of the leader's own, which is made afresh from the job's record once no intent is on the job or its lease.
Timers already waited in the scheduler.

**The cost.** If a reader's commit is stuck in an outage when the lease runs out, other readers of that job wait for it too.

**A wrong guess.** The first try told a map from a queue by whether it has a table, but a work queue has one too.

**The test** is `a_lease_runs_out_while_commits_across_hosts_keep_looking_its_job_up` in `lab/sim/tests/stories/jobs.rs`.

**Claims** passed over a ready job for as long as such readers overlapped. Since 0.5 [they wait for them](../order-of-jobs.md).
