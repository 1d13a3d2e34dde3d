# A dump renamed the jobs of a queue that had only had puts

**Found by** an outside test of the operator's tools.

**How it showed.** They had other ids after a restore.

**The cause.** The writer knew a work queue only by a cell that its first claim or count makes.

**The fix.** It also knows one by the root that follows its bag. A pushed dead letter that has no record still gets a new id.

**The tests.** `the_jobs_of_a_queue_that_has_had_only_puts_keep_their_ids`.
