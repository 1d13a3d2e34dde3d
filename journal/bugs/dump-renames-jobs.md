# A dump renamed the jobs of a queue that had only had puts

**Found by** an outside test of the operator's tools.

**How it showed.** They had other ids after a restore.

**The cause.** The writer knew a work queue only by a cell that its first claim or count makes.

**What failed.** Knowing a work queue by the root that follows its bag. A real backup has its variables in no order.

**The fix.** The writer knows a plain job by the count of tries that follows its value. It also gives a job's line to each dead letter
that an earlier release left with no record.

**What it costs.** The writer sets the items of queues aside until it knows which are dead letters. At first it kept 256 MiB in memory and forgot the rest,
which renamed five letters of twelve in an outside test. It now moves them to a temporary file, and fails if it cannot. A second pass would need no file, but a cut can be read only once.

**The tests.** `a_letter_with_no_record_keeps_its_id_beside_large_queues`, `the_jobs_of_a_queue_that_has_had_only_puts_keep_their_ids`,
`jobs_with_no_records_are_dumped_with_their_ids_whatever_the_order_of_the_variables`.
