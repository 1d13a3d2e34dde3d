# The lease of an unreachable queue never ran out

**Found by** an outside test of reclaiming.

**How it showed.** Only a paused or dead worker held the queue, so its named dead letters never got the job.

**The cause.** A lease had been a timer, and so a root. As a cell of the bag it was neither.

**What failed.** Making a bag a root while it has a lease. A lease may last for ever, so nine in ten seeds of `--timers`
then kept garbage.

**The fix.** Dead letters count as referring to their bag while it has a job that will die by itself. A dormant bag keeps its
alarms while it has such a job or any lease, and is woken for them.

An outside test then found that a dump of such a bag, whose root has gone, restored each dead letter twice. The reader now goes by
the lines for jobs (`a_dead_job_finds_its_letter_though_its_queues_root_has_been_reclaimed`).

**What it cost.** A queue whose dead letters can be reached stays in memory until those jobs have died. A bag becomes a suspect
each time that it ceases to have any.

**The tests.** `dead_letters_keep_their_queue_until_its_dying_jobs_have_reached_them`,
`a_lease_runs_while_only_a_paused_worker_has_its_queue`, `a_lease_keeps_no_queue_whose_dead_letters_no_one_can_reach`.
