# An array kept the variable in its fill after every element was overwritten

**Found by** an outside test of reclaiming.

**The cause.** A fill counted as one reference for as long as its array existed.

**The fix.** An array whose fill has references counts the elements that hold something else, and the fill counts only while any element holds it. Counts are not logged, so no format changed.

**The cost.** A backup or a dump still has the fill, whose handle may now lead nowhere. No element holds it, so a restore does not warn of that.

**The tests** are `an_array_refers_to_its_fill_only_while_an_element_holds_that` in `state/src/references.rs`, and one in `python/tests/test_leaks.py`.
