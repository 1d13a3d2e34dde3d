# A queue's depth hid a group's backlog

**Found by** an outside test of the commands.

**How it showed.** With 2,000 jobs behind one lease, `tessel get` and `tessel_queue_depth` said 0.

**The cause.** Both gave the number of jobs that could be claimed.

**The fix.** Both give the number of ready jobs.

**What it cost.** A scrape asks one more question of each work queue.

**The tests.** `jobs_are_counted_listed_shown_cancelled_and_retried`, and the test of the metrics in `inside.rs`.
