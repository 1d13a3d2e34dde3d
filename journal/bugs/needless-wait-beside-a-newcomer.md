# One lost disk needed an operator, beside a follower that never had a log

**Who found it.** The simulator: seeds 1453 of `--reshape` and 80018012 of `--reshape --twins`, at `d80e3ce1`.

**How it showed.** A replica of a joiner's host waited for an operator, though only one folder was being rebuilt.

**The cause.** The followers of a joiner's host start blank, and every blank voter counted as a lost log.

**The fix.** One counts only if it must have had a log: its host was founded with the cluster, has moved, or is a pair. An emptied folder says so itself, once the upgrade is finalised.

**The test.** `one_lost_disk_mends_itself_beside_a_follower_that_has_never_had_a_log`.

**The same mistake elsewhere.** Such a replica also leapt over terms, as after the loss of a machine. A sound follower then took a snapshot for proof that its own log was lost, and was discarded.
Seed 592 of `--reshape --twins` showed that at `0867e018`, once a blank voter waited. A newcomer now causes no leap, and the same test checks it.

**A wait that was right.** In seeds 4283 and 7001331 of `--pairs --twins`, at `d80e3ce1`, the simulator emptied a disk while a folder that had been taken back was still rebuilding.
It now counts such a folder as in doubt, as the product does.
