# After a spread, a worker found a key missing for good

**Found by.** the simulator (`--spreads --random-scheduler`, seed 2521), and then an outside test of the core

**How it showed.** With no fault, every call of one connection on a key of a spread map failed with `NotFound`.

**Cause.** A missing part made the session read its list of parts once more, and believe that. The answer could be older
than the spread, if it had been prefetched or came from a deposed leader.

**Fix.** Only an attempt that has read the lists itself reports a variable as missing. The table of missing variables is
gone. The seed failed only in the test command, and replayed neither alone nor in a build without debug information.
That difference was not explained, so the cause was found by reading.

**Cost.** A call that uses a spread collection and a variable that is really missing runs twice, and needs the host of
the collection's own variable.

**Test.** `no_remembered_list_of_parts_makes_an_entry_missing`, which fails without `RememberedLayoutsAreDoubted`.

**The first fix** gave an attempt that had been misled the same state as one that reads its lists. So `len`, which reads the parts side by side,
believed the second missing one. An outside test of the fix found that (`a_call_that_finds_several_parts_missing_at_once_runs_again`).
