# A daemon could not connect, in a build that is never shipped

**How it showed.** The Python test that forks a daemon failed with "could not set up for I/O: Bad file descriptor". It did so
only with an extension that was taken from `cargo build --workspace`.

**The cause.** `lab/bench` turns on Tokio's `signal` feature, and Cargo gives one set of features to all that it builds together.
With that feature, Tokio keeps one pipe for the whole process, and every new runtime duplicates its descriptor. A daemon
closes all its descriptors, so its first connection fails.

**Why nothing was changed.** `pip`, `maturin` and `scripts/release` build the extension alone, and so without that feature. Build it
that way for any test. If one of the extension's own dependencies ever turns the feature on, the same test will fail.

**The test.** `test_a_child_that_is_stopped_at_once_keeps_its_variable_and_no_longer[daemonises]`.
