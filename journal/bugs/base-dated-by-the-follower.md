# A base was dated by the follower's clock

**Found by** an outside test of upgrades and restores.

**How it showed.** With that clock 30 s slow, `restore --at` had the bad deploy.

**The cause.** The base was chosen by a time that no node had shown.

**The fix.** A base has the latest time that any host shows after the cut. An empty first chunk, which 0.3 ignores, says so. A
base without it is dated by the transactions and checkpoints that follow it.

**The tests.** `a_base_that_a_wrong_clock_has_dated_goes_by_the_changes_after_it`.
