# An index came from another encoding than its record

**Who found it.** An outside test of the Rust client.

**How it showed.** An indexed field was stamped as it was encoded. A range gave one key three times.

**The cause.** The record was encoded once for the trees, and again to be stored.

**The fix.** It is encoded once, and both come from that.

**What it cost.** Nothing.

**The tests.** `an_index_has_the_field_that_is_stored_though_each_encoding_differs`.
