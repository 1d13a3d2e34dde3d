# The simulator did not count a pop of a body's own item as a read

**Found by** the simulator, with `--deferred --sponsors`, in seed 60009058 of `ebe86946`. It said that a body had "read on past an
operation that would have retried".

**Cause.** The check was wrong. The body put an item into a queue, popped it, deferred an addition, and counted the queue. The check assumed
that a body pops from a bag or queue that it has put to without asking a host, so it took the count for the first read. In fact a pop
takes stored items first, and so always reads. The trace shows the pop's question at 1,585,597 µs, and the answer `Count(0)` before the
addition was deferred. The count used that same answer.

**Fix.** Every pop counts as a read. That removes an excuse: a body that popped such an item *after* a deferred step used to pass unchecked.

**Test.** `popping_ones_own_item_counts_as_reading_the_queue` in `lab/sim/tests/checkers.rs` has both histories, and fails with the old check.
With the new check applied to `ebe86946`, the seed passes.
