# A changed Java key overwrote the entry that it was listed from

**Who found it.** An outside test of the clients. Java's fix for [listed keys](listed-key-misses-its-entry.md) had caused it.

**How it showed.** A program listed a key whose record had gained a field, added to a list inside it, and inserted it. The old entry got the value.

**The cause.** The stored bytes were noted by the object's identity alone. A record is immutable, but its lists, sets, maps and bytes are not.

**The fix.** The note also has the record's own encoding, and counts only while that is the same. Python has that rule already. Rust and Go note no objects, and TypeScript has no types.

**What it cost.** A record that is read with more or fewer fields than its class has is encoded once as it is read.

**The test.** `aListedKeyThatHasBeenChangedIsAnotherKey`.
