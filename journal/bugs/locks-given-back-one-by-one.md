# Giving back a wide call's locks stalled a node

**How it showed.** A transaction read 100,000 variables on two hosts, and met one conflict. During its rerun,
one turn of a node's event loop took long enough for the node to lose its leads, with no fault. Wakes through
that node were late (P4).

**The cause.** A rerun that waits at one host gives back its locks at the others, in one message for each key.
The host kept a call's locks in a list, and searched all of the list for each message. For 50,000 locks that
is over a billion comparisons.

**The fix.** A lease keeps its locks in an ordered set, so a key's locks are found without looking at the
others. The rest of the work for a wide request is still [done in one turn](wide-request-in-one-turn.md).

**The cost.** Granting a lock inserts into a B-tree, where it appended to a vector. That was not measured.

**The test.** `giving_back_a_lock_does_not_examine_the_others_of_its_call` in `host/tests.rs` counts the locks
examined: 125,250 before, and 500 now.
