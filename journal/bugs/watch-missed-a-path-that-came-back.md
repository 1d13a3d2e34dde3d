# `tessel watch` missed a path that was replaced and put back

**Who found it.** An outside test of the operator's tools.

**How it showed.** While the watch was paused, a name went from one variable to another and back. The watch skipped the second's value, and printed one that the first had only meanwhile.

**The cause.** It compared only where the path led when it looked.

**The fix.** The watch compares the version of its name, and follows every other holder of a handle on its path in the feed (`watch/mirror.rs`). To compare those holders' versions too would be shorter,
but would stop a watch whenever another field of such a record changed.

**The cost.** A path through a busy map now reads that map's changes.

**The test** is `watch_prints_no_value_that_its_path_never_had`.
