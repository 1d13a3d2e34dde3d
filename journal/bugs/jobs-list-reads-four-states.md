# `tessel jobs list` missed some jobs and repeated others

**Found by** an outside test of the commands.

**How it showed.** On a busy queue, a list lacked some jobs and had others twice.

**The cause.** It read each state in a transaction of its own.

**The fix.** One transaction reads all the pages, in one round.

**What it cost.** None.

**The tests.** `a_list_of_a_busy_queue_has_each_job_once`.
