# A reader that was paused inside a snapshot lost a handle that it had read

**Found by** an outside test of reclaiming. A process read a handle in a snapshot, and was paused or cut off until the snapshot had lapsed. Its variable was deleted.

**The cause.** The hosts heard of such handles only at the next heartbeat, or as the snapshot ended. Nothing checked that the image still lasted by then.

**The fix.** A read that shows new references adopts them, waits for their hosts, and then checks that the image and its cover still last (`Reader::keep`). The
cover is checked in the leader's log, so no clock is trusted. A slow call's rerun now uses the same code, in place of its own.

**The cost.** Such a read takes two more round trips, once for each page of a scan. It fails with `Unreachable` if the host of one of the variables, or of the image, has no leader.
The worker holds every variable that the snapshot has shown until the snapshot ends, which takes about 100 bytes for each.

**The test** is `a_handle_from_a_snapshot_is_safe_once_its_read_returns` in `lab/sim/tests/reclaiming/cuts.rs`. It fails without `SnapshotsAdoptAsTheyRead`. It replaces
a test that asked for the same only at the snapshot's end.
