# A restore recommended a damaged base

**Found by** an outside test of the operator's tools.

**How it showed.** It named that base as the first moment that can be restored, and then refused it.

**The cause.** It checked only that the file existed.

**The fix.** It reads the base before it names it.

**The tests.** `a_damaged_base_is_not_named_as_a_moment_that_can_be_restored`.
