# A changed Java key overwrote the entry that it was listed from

**Who found it.** An outside test of the clients. Java's fix for [listed keys](listed-key-misses-its-entry.md) had caused it.

**How it showed.** A program listed a key whose record had gained a field, added to a list inside it, and inserted it. The old entry got the value.

**The cause.** The stored bytes were noted by the object's identity alone. A record is immutable, but its lists, sets, maps and bytes are not.

**The fix.** The note first counted only while the record's own encoding was the same. It then lost data in another way, and was [withdrawn](listed-key-misses-its-entry.md).

**The test** went in release 0.5, where [no listing gives such a key](listed-key-misses-its-entry.md).
