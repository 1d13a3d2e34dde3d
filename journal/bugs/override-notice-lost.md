# The notice of an override was lost on a broken link

**How it showed.** A host lost the end of its log, where a silent worker's horizon had been withdrawn. The operator gave
the override to a node that was still cut off from the other surviving replica. The link came back, that other replica was
elected, and a variable that the worker held was deleted (P5).

**The cause.** The next leader must [void the logged horizons](horizon-after-a-failover.md), and was told so only once,
when the order was given.

**The first fix.** The node that was given the order told each leader that it then followed, and asked the host until a leader answered. It remembered the order only in memory, so a
crash could still lose it.

**The fix.** The replica skips terms, so [the log itself shows the override](../overrides.md#getting-the-override-into-the-log).

**The test.** `overrides_void_horizons` in `lab/sim/tests/reclaiming/silent_workers.rs`, with `is_cut_off` and `is_lost`. The crash is in `an_override_outlives_the_processes_that_were_given_it`.
