# Python stored a record that was a key as a list

**Who found it.** The table of stored values, in Python's own tests.

**How it showed.** A map with the key `{"count": 1}` was read as a `dict[tuple, int]`, and stored again with the key `[["count", 1]]`. Nothing was refused.

**The cause.** Python decodes such a key as `Pairs`, which is stored as a record again. The reader of `tuple` made a plain tuple of its items, and that is stored as a list.

**The fix.** That reader gives the `Pairs` itself, if it has changed none of its items.

**What it cost.** Each tuple that is read has one more check of its stored type. Such a key equals the tuple of its pairs, but is not an instance of `tuple`.

**The test.** `test_every_rewrite_keeps_all_that_was_stored_or_is_refused`, for `dict[tuple, int]`.
