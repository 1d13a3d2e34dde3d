# After a spread, an open snapshot gave a handle on a deleted variable

**Found by** an outside test of reclaiming. A snapshot was open, a map was spread anew, and an entry that held a handle was then removed. A slow call that was rerun on a cut showed the same.

**The cause.** An image pins the references in the cells that writes displace. It pinned nothing for a whole variable, because the collector deletes only what no image leads to. A spread
deletes its old parts itself.

**The fix.** An image that has such a part pins all that the part referred to.

**What was rejected.** A spread could just unlink the old parts, and leave them to the collector. But they must turn away the workers that remember them, so each would need a
lasting mark, which backups would have to carry. A kept handle on one element would also keep a whole stale part, and everything that it refers to.

**The cost.** The leader scans the part's references in one turn, once for each open snapshot. Parts that hold no handles cost nothing.

**The test** is `seeds_need_the_rules_of_spreading` in `lab/sim/tests/stories/spreading.rs`. It fails without `ImagesKeepDeletedParts`.
