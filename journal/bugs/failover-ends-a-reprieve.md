# A failover expired an entry whose renewal had waited for a spread

**Found by** reading [the fix for such renewals](renewals-lost-to-a-thaw.md). A story then showed it.

**How it showed.** An entry's time passed while its map was frozen. The host changed its leader a second after the freeze, and the entry was gone before its renewal could commit.

**The cause.** The reprieve of two seconds was only in the old leader's memory.

**The fix.** A leader logs that the reprieve is over, by setting the count of writes in the freeze's record to zero. A new leader that finds any other count starts
the reprieve afresh. The record no longer says which tables had one, so it covers all the host's. No format changed.

**The wrong guess** was to compare the record's version with the host's clock. A second failover would have lost the reprieve, since that clock leaps over an outage.

**The cost.** After a failover during a spread or just after it, all the host's entries expire up to two seconds later. So they do once, when 0.4 first leads a host at which 0.3 has spread.

**The test** is `a_renewal_that_waited_for_a_freeze_outlasts_failovers`, in `lab/sim/tests/stories/spreading.rs`.
