# Unknown fields were dropped after a move

**Who found it.** They were known issues.

**How it showed.** A struct that entered or left a flattened field, or an embedding in Go, lost its unknown fields. So did a
record that was stored after the process had read 200,000 others.

**The cause.** `serde` does not name a flattened struct. The process forgot old records to bound its memory.

**The fix.** Rust knows a flattened struct by its run of field names. Go reports embedded structs, but still lets an order's part
go into an invoice. Old fingerprints go into a Bloom filter, which misses none.

**What has no fix.** A record that a later transaction changes and stores elsewhere makes [the same calls as a new
one](../unknown-fields.md#what-to-refuse), and a fresh record that equals a lossy one makes the same calls as a move. A decoder
that renames a field can be told from one that ignores it only by withholding the field.

A narrower rule was tried in Go: once a process has popped a record with a loss, it refuses every write of that type. That did
refuse the changed record. It also refused `job{77}`, made from nothing, so an older worker that had met one newer job could make no
more. No rule can do better. A program that pops `{Count: 1}` and pushes it with one added, and a program that pops it and pushes a
constant `job{2}`, give the library the same calls with the same values, and only the first should be refused.

**What it cost.** Rust may refuse an unrelated struct with the same run of names, in the attempt that lost a field. The filter
takes 32 MiB once it is needed. With ten million records in it, it refuses one fresh record in 50,000, and more beyond that.

**The tests.** `losses/moved.rs` and `unknown_test.go`.
