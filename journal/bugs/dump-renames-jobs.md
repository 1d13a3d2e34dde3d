# A dump renamed the jobs of a queue that had only had puts

**Found by** an outside test of the operator's tools.

**How it showed.** They had other ids after a restore.

**The cause.** The writer knew a work queue only by a cell that its first claim or count makes.

**What failed.** Knowing a work queue by the root that follows its bag. A real backup has its variables in no order.

**The fix.** The writer knows a plain job by the count of tries that follows its value. It also gives a job's line to each dead letter
that an earlier release left with no record.

**What it cost.** The writer keeps up to 256 MiB of the items of queues in memory, until it knows which are dead letters. Such a letter
beyond that still gets a new id.

**The tests.** `the_jobs_of_a_queue_that_has_had_only_puts_keep_their_ids`,
`jobs_with_no_records_are_dumped_with_their_ids_whatever_the_order_of_the_variables`.
