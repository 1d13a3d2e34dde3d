# A worker kept a copied variable's lost value after an override

**How it showed.** In an outside test of the core, an override lost a write that a worker had read. The variable was then written again.
The worker went on reading the lost value, and committed with it.

**The cause.** A stamp counted the variable's changes, so the new value got the lost one's stamp, and the worker's cache passed every check.

**The fix.** A change adds a random step of up to 2^24 to the stamp (`Copied::write`). No format changed.

**The cost.** A stamp takes a few more bytes, and has room for 2^40 changes. A new value gets a given lost one's stamp about once in
ten million overrides. A writer with the library of 0.3 still adds one, so the fix needs the writers to be upgraded.

**The test.** `a_write_after_an_override_replaces_the_lost_value_that_a_worker_has_cached` in
`crates/tessel-cli/tests/processes/overridden_copies.rs`.
