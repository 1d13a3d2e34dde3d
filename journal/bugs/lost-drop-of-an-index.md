# A worker could remember a drop of an index that a crash then lost

**How it showed.** A reading of the code found it. It has been shown in the simulator, and not on real processes.

**The cause.** A leader answers from commits that are not yet durable, and the library remembered any layout that it had read. Epochs are random so that a
host refuses a writer whose layout was lost. But to drop an index changes no epoch, since the missing trees were meant to turn old writers away.
If the map is on one host, the drop commits in one step. A worker that read it just before a crash lost it would go on writing without the index, which was
still there, and still answered.

**The fix.** A layout is given to the library only once it is durable. That costs a round trip only if it was written a moment ago.
To draw an epoch for each drop would have made a full host grow. Clients of 0.4 could still have remembered a lost drop, so a drop now stores its layout in the
form that they refuse, as every other alteration does. `python/tests/mixed_releases.py` checks that.

That left workers of 0.5 exposed, so [a drop now draws an epoch too](alteration-loses-writes.md), and a full host allows that.

**The test** is `no_worker_is_given_a_layout_that_a_crash_then_loses`, which fails without the rule `LayoutsAreDurable`.
