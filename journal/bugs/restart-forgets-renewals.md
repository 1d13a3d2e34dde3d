# After an `expire`, a restart wakes a parked call

**Found by** an outside test of the fixes.

**How it showed.** The call slept through the `expire`. The log was compacted, the nodes restarted, and the call reran with the same value.

**The cause.** A table's [notes of renewals](expiry-woke-its-readers.md) are not in its snapshots.

A gateway that has heard of the renewal moves the park on
to the new version, but the worker still has the old one, and parks with that after a restart.

**It is open.** Three fixes were considered, and none was built.

| fix | why not |
| --- | --- |
| The worker reads the value again, and parks if it is the same. | It would sleep through a value that was changed and changed back. |
| A snapshot has each renewed entry twice, so that loading it makes the note again. | That doubles the snapshots of a map whose entries are all renewed. |
| A new mutation stores the notes. | It changes the format, and replicas that know different notes would have to agree on a digest. |

**The expected failure** is `known_issue_nor_does_it_wake_them_after_a_restart`. Without compaction, the same restart wakes nothing.
