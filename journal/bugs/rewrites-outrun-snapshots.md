# Rewrites outran snapshots, and filled every disk

**Found by** an outside test of limits. Eight threads rewrote values of 500 kB on disks that were under half full. Within seconds
every disk was full. Nothing committed after that, even after a restart.

**Cause.** Nothing held the log back while a snapshot was written. The log took the reserve, so no snapshot fitted, and only a
snapshot can shorten the log. Segments that had outgrown their size were also kept whole for reuse.

**Fix.** `tessel-store/src/log/pacer.rs` gives the log half of the room that the largest snapshot leaves, and releases that as the
snapshot is written. A plain stop at a limit was rejected, since a snapshot of gigabytes would stop commits for most of a minute.
Votes, the first entry of a term and the deletion of a replica never wait, because each may be what frees the room.

**Cost.** On a small disk, writers go no faster than snapshots. The log asks for the free room once in 256 KiB.

**Tests.** `test_rewrites_leave_room_for_a_snapshot` in `python/tests/test_room.py`, and the pacer's own. Separately, release 0.3 was
wedged on disks of 200 MiB with a snapshot of 64 MiB. This release was started there under the same load. It committed again 5 s after
each disk got 80 MiB more, and had every item.
