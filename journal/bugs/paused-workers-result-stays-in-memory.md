# What a paused worker had just got by `take_later` stayed in memory

**Found by** an outside test of reclaiming. A worker was paused 20 ms after its take, and the variable never went dormant (P5).

**The cause.** A commit's record keeps its results until the worker releases it, and those counted as names.

**The fix.** A collection counts the results of an unheard worker as references on disk, and starts from them too (`reclaim/src/results.rs`).

**What was wrong at first.** We counted all results so. That also spilled what a live worker could still get from `resolve`, and 20 of 800 seeds failed.

**The cost.** While a host has an unheard worker, each collection looks through its records of commits.

**The tests** are `a_paused_workers_result_leaves_memory` in `lab/sim/tests/deferred.rs`, and one in `python/tests/test_leaks.py`.
