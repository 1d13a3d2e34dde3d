# The feed missed entries that expired during a spread

**Found by.** an outside test of the clients

**How it showed.** A mirror kept about one in 200 of the entries that expired at a date during a spread.

**Cause.** The new part's host removed its copy while consumers still followed the frozen old part.

**Fix.** A new part expires nothing until the commit that lists it. The mover marks it with one removal and no turnover,
and gives it its true length in that commit. It no longer reads an entry before it rewrites it.

**Cost.** Such an entry expires late, by the rest of the freeze.

**Test.** `a_copy_expires_only_after_the_switch`, which fails without `CopiesAwaitTheSwitch`. The test of
`FreezesStopDelays` now makes its first renewal slow, since a prompt one no longer needs that rule.

**Before finalising** only the mover of 0.3 can spread, so a consumer is lost there, [as it was in 0.3](feed-guessed-the-mover.md).

**The mark may be undecided** when the first copy arrives. Seed 68 of `--spreads --random-scheduler` showed that, so an intent counts as a mark too.
