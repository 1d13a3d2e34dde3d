# A listed key missed its own entry

**Who found it.** An outside test of the clients.

**How it showed.** A loop inserted each listed key again, and made a second, equal key. The key's record had gained or lost a field, or
another program had stored a UUID as text.

**The cause.** Keys are read as leniently as values, but are found by their bytes.

**The fix** is only in Java, which notes a record's stored bytes beside the very object, and looks for those too. Such a key reads a second cell.
To refuse the listing was rejected, since an older program could then not even look at a newer one's map.

**Two fixes were withdrawn,** since an outside test lost data through each.

- Python noted the spelling by the object's id. A listed key that the program then changed still reached its old entry, and overwrote it.
- Go remembered spellings by the key's value. If two stored keys read as one struct, to remove the first removed the second.

**What is left.** Nothing has been tried in Rust. Java does not note the spelling of a time, and would not notice a change to a list inside a key.

**The tests.** `aListedKeyFindsItsOwnEntry` in Java, and `test_a_listed_key_that_has_been_changed_is_another_key`. Rust and Python have expected failures.
