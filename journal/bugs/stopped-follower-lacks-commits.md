# A continuous backup that was stopped cleanly lacked commits

**Found by** an outside test of the operator's tools.

**How it showed.** Before finalising, over a link with a round trip of 36 ms, about half of the stops exited with 0 and lacked the
last writes.

**The cause.** Until finalising, the follower asks for the map between a poll and its append. A stop could drop the step there.
The catch-up then took the feed's progress for the file's, and read nothing.

**The fix.** Each round of the catch-up finishes a read before it looks at the progress.

**The tests.** `a_follower_that_is_stopped_just_after_a_poll_catches_up`.
