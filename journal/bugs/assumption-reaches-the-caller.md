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

**What remains.** A call whose limit passes before its first attempt has ended is not rerun. It fails with `Timeout`, even if that
attempt was waiting for a host only because of a `deduct`.

**Tests.** `crates/tessel/tests/library/unchecked.rs`.
