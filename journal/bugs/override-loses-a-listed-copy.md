# An override lost a copy that its root still listed

**Found by** an outside test of the fixes.

**How it showed.** The root's host had lost nothing, yet every write failed with `NotFound`, and so did reads beside the overridden host.

**The cause.** A write needs every listed stamp, and nothing unlisted or remade a missing copy.

**The fix.** A write unlists each copy that it finds missing. A read turns to another copy. The errand that adds a copy unlists a missing one, and
its next run adds that anew. Those are two commits, so that the second stores a new reference, of which the copy's host must be told.

**The wrong guess** was that a read would always meet the error. Its third attempt has read the root, and so uses the root's own copy. Every call then
took three attempts, and nothing was mended. So the session now leaves the missing copy out of the next list that it fetches.

**The test** is `a_listed_copy_that_an_override_has_lost_stops_no_call_and_is_made_again`, in `lab/sim/tests/stories/copied.rs`.
