# A Python set dropped a stored repeat as it gained an item

**Who found it.** An outside test of [the comparison](gaps-in-the-comparison.md).

**How it showed.** `[1, 1, 2]` was read as a `set[int]` that was in no record. To add 3 stored `[1, 2, 3]`.

**The cause.** Such a set has no class of the program's to bar, so the process remembered only the exact value that it had read.

**The fix.** It also remembers the merged item. A write in the attempt and the place that were read is refused if it has fewer of that item than are stored.

**What it cost.** After such a loss, a rewrite of a set subtracts one more count of its parts. It is also refused if it removes that item on purpose.

**The test.** `test_a_set_that_has_merged_a_repeat_is_not_changed_in_its_place`.
