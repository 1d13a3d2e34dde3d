# Writing back the same `HashMap` woke parked calls

**Who found it.** An outside test of the Rust client.

**How it showed.** Five writes of an unchanged map woke a parked call five times.

**The cause.** Each decoded copy has an order of its own.

**The fix.** A `HashMap`, a `HashSet` and the entries of a flattened map are sorted as they are encoded.

**What it cost.** The sort.

**The tests.** `equal_hashed_collections_are_stored_as_the_same_bytes`.
