# A job got a new id when it left its timer

**Found by** a reading of how timers fire.

**How it showed.** A job that release 0.2 had leased was listed under another id once that lease had run out or been ended. So was a
dead letter from `put_later` once it was due.

**The cause.** Only an untried job for the queue itself was given a record with its timer's id.

**The fix.** Every job that leaves a timer gets that record, by the same steps as any other job.

**What it cost.** None.

**The test.** `a_job_keeps_its_id_however_it_leaves_its_timer`.
