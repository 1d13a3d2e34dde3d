# A restore dropped an edited dead job

**Found by** an outside test of upgrades and restores.

**How it showed.** The line of a dead job vanished unless some dead letter was equal to it.

**The cause.** A dump also had the records whose letters had been taken, so its reader dropped every record without a letter.

**The fix.** The writer leaves those out, and the reader gives a job without a letter a new one, and names its line. A dump from
0.3 does not tell such a record from an edit, so a job that was popped just before it comes back as dead.

**The tests.** `every_dead_job_is_restored_and_none_is_dumped_whose_letter_has_gone`.
