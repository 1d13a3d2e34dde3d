# Entries expired while their renewals waited for a spread

**Found by.** an outside test of the core

**How it showed.** Entries that were renewed fifty times a second expired when `tessel spread` was killed in its freeze.
If their expiries were dates, they expired after a spread that succeeded too.

**Cause.** Only the mover gave time back, and only to the copies' delays. When a freeze lapsed, or a date had
passed by the switch, the host's removal came before the renewals that had waited.

**Fix.** A leader gives a table a reprieve of two seconds: from delays and dates when its freeze lapses, and from
dates when it is listed as a new part. No stored expiry changes.

**Cost.** Such an entry expires up to two seconds later.

**Test.** `a_renewal_outlasts_a_freeze_however_that_ends`, which fails without `RenewalsOutlastFreezes`.

The reprieve was at first only in the leader's memory, so [a failover ended it](failover-ends-a-reprieve.md).
