# An unread dump took a node past its memory limit

**Found by** an outside test of the operator's tools.

**How it showed.** Two runs of `tessel dump` were left unread while a map of 140 MB was rewritten. The leader reached 442 MiB, with a limit of 384.

**The cause.** Only a snapshot's image had an account of the memory that it pins, so a node under strain ended only those.

**The fix.** A backup's image has an account too, and ends under strain by the same rule (`hosted/src/cut/snapshots.rs`). It has no
limit while the node has room.

**What it cost.** A backup or a dump fails if its node is under strain and it pins over 4 MiB. Each overwrite is counted while a backup runs.

**The test.** `a_strain_ends_the_backups_that_pin_memory_and_nothing_else_does`.
