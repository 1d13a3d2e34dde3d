# The feed gave jobs other ids

**Found by** an outside test of the feed.

**How it showed.** A generated id was a number in the feed, and text everywhere else.

**The cause.** The feed used the record's index.

**The fix.** It uses `Listed::id`, as pages do.

**What it cost.** A consumer that stored those numbers must convert them.

**The tests.** `each_transaction_leaves_a_mirror_of_a_work_queue_with_the_jobs_that_pages_give`.
