# A shortage of memory outlasted the deletion of half the data

**Found by** a review of release 0.3, which listed it as a known issue.

**Cause.** A node goes by its process's size. Deleting every other small value empties none of the allocator's pages, so that size stays, although new values would fit in the holes.

**Fix.** Each replica counts the bytes that its variables have given up and not taken again. Those stand in for up to a quarter of the reserve. If new values are
of other sizes, the process grows by that much and is short again, well before it is strained.

**Cost.** Two additions for each mutation.

**That was not enough.** After nine values in ten had been removed, a node took only a third as many bytes in values of another size, until it restarted. So a short node now copies its values
closer together (`state/src/compaction.rs`). After 86 MB had been removed it took 78.

Copying each value once, in the order of its key, would not do. On paper that empties no page unless over 37% are holes, since the allocator fills each page again before its last value has left.
Filling the holes of chosen pages with dummies could make the process grow. So there are eight passes, each of which empties one stripe of addresses. Writing a value back through the table was
a trap, since a table takes an equal write for the renewal of an entry. A work queue's records are not moved, and nor are the nodes of the tables themselves.

**Tests.** `test_scattered_deletions_end_a_shortage_of_memory` and `test_what_scattered_deletions_free_holds_values_of_another_size` in `python/tests/test_room.py`.
