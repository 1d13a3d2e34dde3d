# After an `expire`, a restart wakes a parked call

**Found by** an outside test of the fixes.

**How it showed.** The call slept through the `expire`. The log was compacted, the nodes restarted, and the call reran with the same value.

**The cause,** from reading. A table's [notes of renewals](expiry-woke-its-readers.md) are not in its snapshots.

**No fix has been tried.** No test shows it yet.
