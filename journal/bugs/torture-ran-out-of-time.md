# A full run of torture could end before its last fault

**How it showed.** A run of 60 s goes on until every kind of fault has fired, but it gave up after 120 s. Its 26 faults
of nodes take about 103 s on a quiet machine. On a busy one they took 119.5 s, and 137 s under overload. A run that gave
up failed with "never took effect", though no promise was broken.

**The cause.** The allowance was a fixed time, and the deck had grown. Each fault waits for the cluster to settle, so the
deck's length depends on the machine.

**The fix.** A full run gives up only once it has also dealt its whole deck twice. Every fault has limits of its own, so
the run still ends. The faults that a seed deals are the same.

**The cost.** A run on a slow machine can take longer. The test suite's runs are shorter than 60 s, and were never
affected.

**The test.** `a_full_run_deals_its_whole_deck_however_slowly`.
