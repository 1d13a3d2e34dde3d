# Many large commits at once failed

**How it showed.** One connection made 150 calls at once, each of which wrote 4 MB, over links of 1 Gbit/s. Some failed
with `Misuse`. P6 says that overload makes callers wait.

**The cause.** A gateway refuses a request that takes its connection over 256 MiB of open requests. The worker kept
within the limit on their number, but did not count their bytes. Credits count calls, and so did not help.

**The fix.** The worker measures each request with the gateway's own function, and sends no more large ones while
96 MiB of them are open (`worker/session/room.rs`). Small requests pass those that wait. Requests for locks get the same
shares of the bytes as of [the number](waiting-requests-fill-a-connection.md), so they cannot keep out a commit.

The rest of the 256 MiB is left for parks, which must not wait. A park that does not fit is still an error.

**The cost.** Each request is measured once more, in the worker. A connection has 96 MiB of large requests in flight,
and not 256. At first, commits that were in doubt kept their bytes, so those for a host that was down
[held up the connection's other large requests](commits-fill-a-connection-in-an-outage.md).

**The test.** `large_commits_wait_for_room_on_their_connection`, in `lab/sim/tests/stories/crowds.rs`.
