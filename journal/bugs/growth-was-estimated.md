# A full host went on growing

**Found by** an outside test of limits. A work queue was filled to `Full`, and its jobs were failed. Their reasons, or their dead
letters, then filled every disk. Remembered ids and takes from unwritten counters grew too.

**Cause.** `growth.rs` estimated each kind of write, and missed what the host stores because of one. It could also refuse the
leader's own commits.

**Fix.** During a shortage the leader applies the part to a clone of its variables, and compares each key that changed. Applying it to
the live state and undoing it was rejected, since an undone write leaves its array's page behind. Claims and short reasons really do
take bytes, and must go on. So they draw on an overdraft that has a limit, and that finishes repay.

A second outside test found that this limit could stop every claim for good. Timers that fired, or jobs that were put off, used it up, and with no lease out
nothing could repay it. So the leader's own commits no longer count, and claims have a ration beyond the limit (`participant/room.rs`). That test also
found `revive` refused, since a dead letter counted four bytes less than its job. And each host kept 16 MiB for a consumer that had stopped, though the
reserve has that much for a whole node. A node's hosts now share it.

**Cost.** A short host applies each commit twice. A reason of over 64 bytes is refused there. A deferred take whose result goes to another
short host runs in place.

**What is left.** The overdraft is not logged, so each new leader may add a sixteenth of it. The ration lets jobs that are never finished grow by a few megabytes a day.
Until an upgrade from 0.3 is finalised, a last lease that runs out still stores its job twice.

**Tests.** `participant/growth_tests.rs` compares the measure with real snapshots, for generated parts on every shape. Also
`test_a_failures_reason_counts_as_growth` and `test_a_full_nodes_hosts_share_what_it_keeps_for_the_feed` in `python/tests/test_room.py`.
