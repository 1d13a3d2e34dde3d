# A spread that was held up near its end let renewed entries expire

**Found by** an outside test of the operator's tools.

**How it showed.** `tessel spread` was stopped for 3.5 s after its last pass, and then succeeded. Entries with 3 s to live were gone when the renewals that had waited came.

**The cause.** The mover extends the copies' delays by the time that the freeze has taken so far. The new parts' hosts relied on that, and gave [their reprieve](renewals-lost-to-a-thaw.md) only to dates.

**The fix.** A reprieve covers all of a table's entries.

**The cost.** A delay that ends within two seconds of a spread may be late by that much.

**The test** is `a_renewal_outlasts_a_mover_that_is_held_up_near_its_end`, in `lab/sim/tests/stories/spreading.rs`. The test of `FreezesStopDelays` keeps its old case, but shows the need for
that rule with a renewal that is slower than the reprieve.
