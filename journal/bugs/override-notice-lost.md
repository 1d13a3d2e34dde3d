# The notice of an override was lost on a broken link

**How it showed.** A host lost the end of its log, where a silent worker's horizon had been withdrawn. The operator gave
the override to a node that was still cut off from the other surviving replica. The link came back, that other replica was
elected, and a variable that the worker held was deleted (P5).

**The cause.** The next leader must [void the logged horizons](horizon-after-a-failover.md), and was told so only once,
when the order was given.

**The fix.** The node that was given the order tells each leader that it then follows, too. It does so before it
acknowledges that leader's first entry. A node that already leads when it is told voids the horizons at once. That notice
can be lost as well, so the node also asks the host until a leader answers that it has voided them durably (`reclaim/overrides.rs`).

**What is left.** The node remembers the order only in memory. If it crashes before that answer, or a collection ends between a lost
notice and the request, a variable that is in use can still be deleted. The README lists that among the limits of forcing a shard back.

**What it cost.** A few more messages after an override.

**The test.** `overrides_void_horizons` in `lab/sim/tests/reclaiming/silent_workers.rs`, with `is_cut_off` and `is_lost`.
