# Three counts of jobs were wrong

**Found by** an outside test of work queues.

**How it showed.** `len` was wrong if a group's jobs had different limits. `set_priority` reset `oldest`. A delayed dead
letter counted as leased.

**The cause.** `len` went by the first job's limit, an age was its record's version, and any timer for the dead letters
passed for a lease of format 0.2.

**The fix.** Each job goes by its own limit. In format 0.4 a rewritten record keeps the time at which it became ready. Such a
timer counts as delayed.

**What it cost.** A last lease that release 0.2 granted is stored in the same way, so it now counts as delayed too.

**The tests.** `len_goes_by_the_limit_of_each_job`, `a_new_priority_leaves_a_jobs_age_as_it_is`,
`a_work_queue_behaves_like_a_list_of_jobs`.
