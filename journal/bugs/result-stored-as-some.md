# `write_result` stored a `Some` that read as `None`

**Who found it.** An outside test of the Rust client.

**How it showed.** A worker moved a `()` from a bag to a `TVar<Option<()>>` by a deferred take. Both were then empty.

**The cause.** The host stores the item's bytes, and so bypasses the encoder that refuses this.

**The fix.** If the item's type can be nil and the variable is an `Option` of it, the body is rerun with its operations in place,
and nil is refused.

**What it cost.** Such takes conflict as plain ones do.

**The tests.** `a_result_that_would_be_read_as_none_is_not_stored_as_a_some`.
