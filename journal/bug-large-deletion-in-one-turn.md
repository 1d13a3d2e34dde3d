# Deleting a large collection deposes its leader

**How it showed.** A bag of 2.5 million handles became garbage. Deleting it outlasted an election, so the
leader was deposed, took the deletion back, and later tried again. On a quiet machine that cost 1 to 5 leads.
On a busy one the bag outlived its five minutes (P5).

**The cause.** A deletion is one mutation. Applying it removes each of the variable's references from the
host's counts, and taking it back adds them all again (`Heap::take` and `Heap::put`). Making a variable
dormant goes through the same two functions.

**Open.** No fix was tried. A leader could empty a garbage collection in slices, with ordinary mutations, and
delete it last. A collection that is half emptied must then never be seen by a program that made up a handle
from its id.

**The test.** `known_issue_a_large_bag_is_deleted_in_slices` in `lab/sim/tests/reclaiming/leaks.rs` watches
the host's count of references after each event.
