# `insert_many` of an iterator stored nothing after a conflict

**Found by.** An outside test of the Python client.

**How it showed.** `t.atomically(map.insert_many, zip(...))` succeeded, and up to a third of the entries were missing.

**Cause.** The first attempt used up the iterator.

**Fix.** A call keeps what any operation has drawn from an iterator, for its later attempts and branches. To copy only
the arguments of `atomically` would have missed an iterator in a closure. An iterator that the body itself loops over is
still a side effect of the body.

**What failed.** The first fix gave the same items whenever it met the same iterator. An outside test of the fix showed that a
SQLite cursor which ran a second query then stored the first one's rows. Items now come again only if the operation that drew them was
undone, and the iterator is empty. One that the body may have refilled is then refused.

**Cost.** The items stay in memory until the call ends.

**Test.** python/tests/test_iterators.py.
