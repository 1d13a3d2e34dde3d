# A restore could reverse two jobs

**Found by** a reading of how cuts settle their undecided commits.

**How it showed.** A backup had a job ahead of one that the live queue had first, or under another id.

**The cause.** The backup committed an undecided job at its own host's vote. The real timestamp is the highest vote of all.

**The fix.** If an undecided commit in the cut writes to a work queue, the backup waits until the leader has applied it, and does the
same. Snapshots did so already.

**What it cost.** Such a backup waits for those decisions, and starts again if that host's leader changes first.

**The test.** `a_backup_has_undecided_jobs_with_the_ids_and_the_order_that_the_leader_gives_them`. It replaces a story that took
a backup while the decision never came.
