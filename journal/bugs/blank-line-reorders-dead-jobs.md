# A blank line in a dump reordered dead jobs

**Found by** an outside test of the operator's tools.

**How it showed.** With a blank line before the last line, two dead jobs with equal values changed places.

**The cause.** The reader told from line numbers whether release 0.3 had written the dump, and if so sorted the dead jobs.

**The fix.** A dead job's line now has `last_try`, which 0.3 accepts there and never wrote. The reader sorts only if no dead job
has it.

**The tests.** `equal_dead_jobs_keep_their_order_whatever_follows_them`.
