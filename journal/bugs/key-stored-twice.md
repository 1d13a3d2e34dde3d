# A write stored one key twice, and could not be read again

**Who found it.** Outside tests of the clients.

**How it showed.** Python wrote a dict with a date and that date's text. Rust changed a struct with a flattened enum beside its
place for unknown fields. Each later read was `WrongType`.

**The cause.** Nothing checked the encoded bytes for repeats. `serde` gives a flattened map the entries of a flattened enum too.

**The fix.** The library refuses a repeated key, for every client. Rust leaves out the map's stale copies, so that struct works.
An operation that removes a value from before the fix can return it.

**What was rejected.** Repairing such a value as it is read. Python's newer value is the last, and Rust's is the first, so a
reader would have to guess.

**What it cost.** One more pass over each written value. A struct with a flattened field is buffered as it is encoded.

**The tests.** `values.rs` and `test_declared_types.py`.
