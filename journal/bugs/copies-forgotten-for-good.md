# After one outage, a worker never used that host's copy again

**Found by.** an outside test of the core

**How it showed.** In a later outage of the other copy's host, reads of a copied variable failed.

**Cause.** A copy that could not be reached was dropped from the session's only list.

**Fix.** The session keeps the whole list, and a read that fails leaves out just the hosts that it has tried itself.

**Test.** `a_copy_that_was_unreachable_is_used_in_a_later_outage_of_the_others`.
