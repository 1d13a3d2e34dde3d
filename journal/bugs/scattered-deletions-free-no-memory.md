# A shortage of memory outlasted the deletion of half the data

**Found by** a review of release 0.3, which listed it as a known issue.

**Cause.** A node goes by its process's size. Deleting every other small value empties none of the allocator's pages, so that size stays, although new values would fit in the holes.

**Fix.** Each replica counts the bytes that its variables have given up and not taken again. Those stand in for up to a quarter of the reserve. If new values are
of other sizes, the process grows by that much and is short again, well before it is strained.

**Cost.** Two additions for each mutation.

**Test.** `test_scattered_deletions_end_a_shortage_of_memory` in `python/tests/test_room.py`.
