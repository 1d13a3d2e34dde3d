# A restore lost keys that were sets of handles

**How it showed.** After a restore into fewer nodes, a map did not find some keys that were sets of
handles. Inserting them again made second entries.

**The cause.** Python sorted a set by its items' `repr`, and Java by their bytes. Both include a
handle's host, which a restore may change, while the stored order stays.

**The fix.** The library sorts a set in a key, by bytes that have zeros for the cluster and host.
[Equal keys](equal-keys-miss.md) has the design.

An entry that an earlier build stored keeps its old order. A restore cannot sort it, because nothing
in a backup says that an array was a set. So a lookup tries every order of a key's sets of handles,
up to 24 of them, which covers a set of four. A restore refuses to merge the hosts of a key that may
have more, unless its arrays are in the canonical order or cannot have been sorted by host.

**The cost.** A key with a set of two to four handles reads up to 49 cells, in one round for each
part of a spread map that it tries. This was not measured. A few keys that are lists of five or more
handles look like such sets, so a backup that has one needs a node for each of its hosts.

**The test.** `test_keys_that_hold_handles_are_found_after_a_restore_merges_hosts` and the one after
it, in `python/tests/test_values.py`.
