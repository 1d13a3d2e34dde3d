# An override loses a copy that its root still lists

**Found by** an outside test of the fixes.

**How it showed.** The root's host had lost nothing, yet every write failed with `NotFound`, and so did reads beside the overridden host.

**The cause,** from reading. A write needs every listed stamp (`worker/src/copied`), and nothing unlists or remakes a missing copy.

**No fix has been tried.** No test shows it yet.
