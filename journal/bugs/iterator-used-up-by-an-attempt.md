# `insert_many` of an iterator stored nothing after a conflict

**Found by.** An outside test of the Python client.

**How it showed.** `t.atomically(map.insert_many, zip(...))` succeeded, and up to a third of the entries were missing.

**Cause.** The first attempt used up the iterator.

**Fix.** A call keeps what any operation has drawn from an iterator, for its later attempts and branches. To copy only
the arguments of `atomically` would have missed an iterator in a closure. An iterator that the body itself loops over is
still a side effect of the body.

**Cost.** The items stay in memory until the call ends.

**Test.** python/tests/test_iterators.py.
