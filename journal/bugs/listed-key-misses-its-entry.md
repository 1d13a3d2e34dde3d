# A listed key missed its own entry

**Who found it.** An outside test of the clients.

**How it showed.** A loop inserted each listed key again, and made a second, equal key. The key's record had gained or lost a field, or
another program had stored a UUID as text.

**The cause.** Keys are read as leniently as values, but are found by their bytes.

To refuse the listing was rejected, since an older program could then not even look at a newer one's map.

**Four fixes were withdrawn,** since an outside test lost data through each.

- Python noted the spelling by the object's id. A listed key that the program then changed still reached its old entry, and overwrote it.
- Go remembered spellings by the key's value. If two stored keys read as one struct, to remove the first removed the second.
- Python noted the stored form again, only for its own map and while the object was unchanged. A program that converted its map inserted under the listed key, which went to the old entry,
  and then removed the old key, which was the only copy. A key with a dict of records also missed its entry, since the note was of the decoded form.
- Java noted a record's stored bytes beside the very object, and lost a converted entry in the same way. Any silent redirection of an insert does.

**Rust and Go refuse such a key** in the attempt that has listed it (`key/listed.rs`, `listed_keys.go`). Their keys are plain values, so a listed key and an equal one that the program
has made are the same argument. If the stored key has a field that the type lacks, they mean different entries, and to send both to the listed entry overwrites a newer program's data.
A refusal changes nothing, so it can lose nothing. It ends once the attempt has used the stored key through another type, so a program can still convert its map. Other maps take the key.

**What it cost.** Rust hashes each listed key twice, unless it is text or a plain integer.

**What is left.** In Rust and Go, a later transaction still misses the entry. To go on refusing would shut a process out of a key that it may rightly insert. Go notices only a difference in
fields or nils, and not in the spelling of a time. Rust notices nothing in a snapshot's scan or the feed. Nor does it in a page that has a spoilt record. Both refuse a key that also has an exact entry,
and Go ends a whole map's refusals at any removal through another type. Python and Java miss the entry, as 0.3 does.

**The tests.** `anEntryIsConvertedThroughItsListedKey` in Java and its like in Python, the tests of listed keys in `test_declared_types.py` and `keys.rs`, and
`TestAListedKeyThatWouldMissItsEntryIsRefusedUntilThatIsRemoved`. Python and Java have an expected failure, and Rust has one for the later transaction.
