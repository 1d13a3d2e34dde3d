# A restore lost keys that were sets of handles

**How it showed.** After a restore into fewer nodes, a map did not find some keys that were sets of
handles. Inserting them again made second entries.

**The cause.** Python sorted a set by its items' `repr`, and Java by their bytes. Both include a
handle's host, which a restore may change, while the stored order stays.

**The fix.** The library sorts a set in a key, by bytes that have zeros for the cluster and host.
[Equal keys](bug-equal-keys-miss.md) has the design.

**The cost.** None beyond that fix.

**Still open.** An entry that an earlier build stored keeps its old order. It is found until a
restore merges its handles' hosts, and after that only by the key that a listing without a type
gives. A restore cannot sort it, because nothing in a backup says that an array was a set. A lookup
would have to try every order of the set. Removing and inserting the entry moves it for good.

**The test.** `test_keys_that_are_sets_of_handles_are_found_after_a_restore_merges_hosts`, in
`python/tests/test_values.py`.
The expected failure after it shows what is still open.
