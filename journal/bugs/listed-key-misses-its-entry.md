# A listed key missed its own entry

**Who found it.** An outside test of the clients.

**How it showed.** A loop inserted each listed key again, and made a second, equal key. The key's record had gained or lost a field, or
another program had stored a UUID as text.

**The cause.** Keys are read as leniently as values, but are found by their bytes.

To refuse the listing was at first rejected, since an older program could then not even look at a newer one's map.

**Four fixes were withdrawn,** since an outside test lost data through each.

- Python noted the spelling by the object's id. A listed key that the program then changed still reached its old entry, and overwrote it.
- Go remembered spellings by the key's value. If two stored keys read as one struct, to remove the first removed the second.
- Python noted the stored form again, only for its own map and while the object was unchanged. A program that converted its map inserted under the listed key, which went to the old entry,
  and then removed the old key, which was the only copy. A key with a dict of records also missed its entry, since the note was of the decoded form.
- Java noted a record's stored bytes beside the very object, and lost a converted entry in the same way. Any silent redirection of an insert does.

**A fifth fix remembered.** In release 0.4, Rust and Go refused such a key for the rest of the attempt that had listed it. A later transaction still missed the entry, and
so did Python and Java. Commit `3eb9b55d` last had those memories.

**The fix** is the refusal that had been rejected, since a handle with no type can still look at any map. [Checking listed keys](../listed-keys.md) has the design.

**The tests.** `test_a_listing_fails_or_each_key_finds_its_own_value` in five languages, and the tests of listings in `keys.rs`, `test_declared_types.py`, `listed_keys_test.go` and `ValuesTest.java`.
