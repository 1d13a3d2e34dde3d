# The feed missed some changes to jobs

**Found by** an outside test of the feed.

**How it showed.** It had no job from `put_later` or from a push to the dead letters. A popped dead job left in a later
transaction, or never after a failover.

**The cause.** It followed only the bag. The leader dropped a popped job's record later, from a list in its memory.

**The fix.** A letter and its record come and go in one commit, and that list is gone. Hosts also send the changes of the
timers that target a followed queue.

**What it cost.** A pushed letter is stored twice, as other dead jobs are. When a timer fires, its job is removed and set
again in one transaction.

**The tests.** `each_transaction_leaves_a_mirror_of_a_work_queue_with_the_jobs_that_pages_give`,
`a_dead_job_leaves_in_the_transaction_that_pops_its_letter`.
