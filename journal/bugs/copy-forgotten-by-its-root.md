# A copy that its root has forgotten is still read

**Found by** an outside test of recovery. The library added a copy, and an override on the root's host lost the record of that. A running worker then read the copy, which no write reached, until it was reclaimed.

**The cause.** A session forgets its list of copies only when one is missing.

**Still open.** No fix was tried. A reader asks only the copy's host, which knows nothing of the override. Hosts would have to hear of it, and make sessions fetch their lists again.

**The expected failure** is `known_issue_a_copy_that_its_root_has_forgotten_is_not_read` in `lab/sim/tests/stories/copied.rs`.
