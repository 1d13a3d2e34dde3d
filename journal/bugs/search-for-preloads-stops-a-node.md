# A search for preloaded values stopped a node

**Who found it.** An outside stress test, with JSON documents of 270 KB beside a bulk insert.

**How it showed.** Nodes computed for 2 to 3 s without answering anything. Leaders were voted out, and wakeups were late.

**The cause.** A leader searched each large entry for pieces of every value that it had [preloaded](../preloading.md), on its event loop.

**The fix.** There is no search. The encoder notes where each long value went, and one lookup finds its load.

**The tests.** `a_value_that_only_equals_a_preloaded_one_is_not_looked_for` and `values_that_were_preloaded_do_not_travel_again`.
