# The last release's `tessel spread` changed a finalised cluster

**Found by.** an outside test of upgrades

**How it showed.** It lost counts and broke handles, as in 0.3, though the manual says that it is refused.

**Cause.** To the nodes, that command is only a worker.

**Fix.** This release's mover marks its freezes, and a finalised cluster refuses any other.

**Test.** `the_last_release_spreads_nothing_once_the_upgrade_is_finalised`.
