# Restores and dumps reordered timers

**Found by.** an outside test of the operator's tools

**How it showed.** Five delays came due while their queue was full. Every kind of restore delivered them in the order of their arming.
And after a dump, timers that two workers had set for one date fired worker by worker.

**Cause.** Timers fire by deadline, and then by the version at which they were armed. A backup gave every overdue delay
the same deadline, and a dump gave every timer the same version.

**Fix.** A backup has the moment at which an overdue delay came due, and a restore or a dump makes that its date. The date is never
later than the command's own clock, so a host whose clock was ahead does not put it off. A dump lists its timers in the order of their
versions, and a restore numbers them by their lines. So a dump has no new field, and release 0.3 still reads it.

**Cost.** `tessel dump` keeps the timers in memory until the end. A restored host whose wall clock is behind delivers an overdue delay late.

**Tests.** `an_overdue_delay_is_restored_as_the_past_date_on_which_it_came_due` and `timers_come_back_in_the_order_in_which_they_were_armed`.

**What it leaves.** Older backups and dumps have already lost the order. So do the delays whose dates are ahead of the command's clock.
