# A new priority took a job from its timer

**Found by** an outside test of work queues.

**How it showed.** After `set_priority`, the timer's `cancel` was false, and the job still came.

**The cause.** Any change by id moved the job into a record.

**The fix.** A timer keeps its job while that is delayed. In format 0.4 its item can carry a priority.

**What it cost.** Until an upgrade is finalised, `set_priority` refuses such a job.

**The tests.** `a_timer_keeps_its_job_and_delivers_it_with_its_new_priority`.

At first a dump with such a timer could not be restored. `test_every_route_gives_the_live_state` now makes them.

**What is left.** A client of 0.3 reads the mark of a priority as a count of tries, and so takes the job for leased. An expected failure in
`python/tests/mixed_releases.py` shows that with `tessel jobs show` of that release.

**Since 0.5** no node or client runs in format 0.3, so the cases that needed it are gone. Commit 3eb9b55d last had their tests.
