# A correct call failed for good, by a layout that its worker remembered

**Who found it.** An outside test of ordered maps.

**How it showed.** After an index was dropped, an older worker could not remove a record that the index could not have held. And a worker that had used over 4,096 maps said for ever that a new counter field was none.

**The cause.** Only some steps of an operation read the layout afresh after an error, and they compared only its orders. A worker forgot orders and tables at different times.

**The fix.** The layout is [one value](alteration-loses-writes.md), and the check wraps the whole of each operation.

**What it cost.** Reading a field of a missing record now reads the layout too, before it fails.

**The tests** are `an_index_that_has_been_dropped_refuses_no_record` and `a_worker_that_has_forgotten_other_layouts_learns_of_a_new_counter`.
