# A listed key missed its own entry

**Who found it.** An outside test of the clients.

**How it showed.** A loop inserted each listed key again, and made a second, equal key. The key's record had gained or lost a field, or
another program had stored a UUID as text.

**The cause.** Keys are read as leniently as values, but are found by their bytes.

**The fix in Java** notes a record's stored bytes beside the very object, and looks for those too. Such a key reads a second cell.
To refuse the listing was rejected, since an older program could then not even look at a newer one's map.

**Two fixes were withdrawn,** since an outside test lost data through each.

- Python noted the spelling by the object's id. A listed key that the program then changed still reached its old entry, and overwrote it.
- Go remembered spellings by the key's value. If two stored keys read as one struct, to remove the first removed the second.

**The fix in Python** notes the stored form beside the very object again (`_values/listed.py`), under three rules that the first lacked. The note counts only while the object would
be stored as when it was listed, and only in its own map. And the key then has that one spelling, so it reaches no other entry, even after its own has been removed. An object that
two readings share, such as an enum's member, gets no note.

**Rust and Go refuse such a key** in the attempt that has listed it (`key/listed.rs`, `listed_keys.go`). Their keys are plain values, so a listed key and an equal one that the program
has made are the same argument. If the stored key has a field that the type lacks, they mean different entries, and to send both to the listed entry overwrites a newer program's data.
A refusal changes nothing, so it can lose nothing. It ends once the attempt has used the stored key through another type, so a program can still convert its map. Other maps take the key.

**What it cost.** Rust hashes each listed key twice, unless it is text or a plain integer. Python reads a listed time, decimal or set twice.

**What is left.** In Rust and Go, a later transaction still misses the entry. To go on refusing would shut a process out of a key that it may rightly insert. Go notices only a difference in
fields or nils, and not in the spelling of a time. Rust notices nothing in a snapshot's scan or the feed. In Python, a copy of the key has no note, and nor has a key with a handle in it. Java does not note the spelling
of a time.

**The tests.** `aListedKeyFindsItsOwnEntry` in Java, the tests of listed keys in `test_declared_types.py` and `keys.rs`, and
`TestAListedKeyThatWouldMissItsEntryIsRefusedUntilThatIsRemoved`. Rust has an expected failure for the later transaction.
