# A listed key missed its own entry

**Who found it.** An outside test of the clients.

**How it showed.** A loop inserted each listed key again, and made a second, equal key. The key's record had gained or lost a field, or
another program had stored a UUID as text.

**The cause.** Keys are read as leniently as values, but are found by their bytes.

**The fix.** A listed key is looked for in its stored spelling too. Python and Java note that beside the very object. Go's values have no identity, so it
remembers the latest 100,000 such keys by their maps. If one attempt reads two stored keys as the same struct, to use that struct is `ErrMisuse`.
To refuse the listing was rejected, since an older program could then not even look at a newer one's map.

**What it cost.** Such a key reads a second cell.

**What is left.** Nothing has been tried in Rust, which could do as Go does. Python notes no record that holds a handle, since the note would keep its
variable. Go and Java note only records, and not the spelling of a time.

**The tests.** `test_a_listed_key_finds_its_own_entry_however_that_is_spelled`, and its namesakes in Go and Java. Rust's is expected to fail.
