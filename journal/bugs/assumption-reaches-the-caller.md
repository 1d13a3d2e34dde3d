# What an attempt had only assumed reached its caller

**Found by** outside tests of commits, of outcomes and of the Python client.

**How it showed.** After a copied setting had changed, every call of an idle worker failed with `TooLarge` or `Unreachable`, or
panicked, because of the old value. So did a branch that went on from a `deduct` which could not succeed.

**Cause.** Only an attempt with a guess was rerun after an error or a panic.

**Fix.** `call/unchecked.rs` is the one exit for guesses, cached copied values, presumptions, deferred steps and speculative values.
The rerun assumes nothing. A call that is given up makes its session forget the values that it had not checked.
Python treats a body's own `sys.exit` as it does any other exception.

**Cost.** A true error of such an attempt takes one more attempt, so `Unreachable` can come twice as late. A Rust program
with `panic = "abort"` uses no cached copied values.

**Short limits.** A call whose limit passes before its first attempt has ended is not rerun. So it failed with `Timeout` if its commit waited for
a lost host only because of a `deduct`. The gateway now asks the other hosts about such a commit's bounds, and refuses it if one is false
(`gateway/src/bounds.rs`). That costs up to 1,000 reads a second in an outage. A first try did this in the coordinator, which
such a commit never reaches, since it waits for admission.

**What remains.** A read or an enrolment that follows the `deduct` still waits, since the gateway has not seen the bounds. The worker would need a timer for
each presuming attempt, which was not tried. Both cases are stories in `lab/sim/tests/stories/outages.rs`.

**Tests.** `crates/tessel/tests/library/unchecked.rs`.
