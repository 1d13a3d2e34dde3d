# A restore took a base's date for a moment that it had

**Found by** an outside test of the operator's tools.

**How it showed.** A file of changes was cut short just after its start. The restore named the time of the base as its last
moment, and restored that without 23 earlier writes.

**The cause.** A base is dated after its cut. The restore took that upper bound for a time until which the base was complete.

**The fix.** Only a checkpoint vouches for a moment. If none follows the base, the refusal names the base, which can be restored
as a plain backup. The latest state of a whole folder that has no checkpoint yet is given no moment.

**The tests.** `a_base_that_no_checkpoint_follows_is_not_restored_as_a_moment`.
