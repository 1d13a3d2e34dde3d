# Calls that waited for a lock filled their connection

**How it showed.** One write woke 12,000 calls of one connection, and all of them changed one variable. Only 228 ended
in a minute, and the variable stopped for every other worker too. With 8,000 calls, all ended in a few seconds.

**The cause.** A connection may have 8,192 requests open, and the worker sent the rest in order as room appeared. Woken
calls need no credit, so all 8,192 came to be queries that waited for the lock. The call that was granted it could not
send its commit, and kept the lock until its hold limit ran out. Then the next call did the same.

**The fix.** What waits must not hold what the holder needs. Requests for locks now get only a share of the room
(`worker/session/room.rs`): half for a call's first, and three quarters for a call that may hold some already.
Commits, and reads that take no lock, may use all of it. Parks no longer wait for room at all.

It is not enough to treat each attempt's first read as new. A call whose commit was refused keeps its locks, and its
rerun would wait behind all the others. So the class follows the call, and not the attempt.

**The cost.** A connection has at most 4,096 first requests for locks at the hosts, where it had 8,192. A call that
waits in its worker has no place in a wait queue yet, so calls of other workers may pass it.

**The tests.** `a_lock_holder_commits_though_more_calls_wait_for_it_than_its_connection_has_requests`, in
`lab/sim/tests/stories/crowds.rs`, and `a_lock_holder_finds_room_however_many_requests_wait_for_its_lock`, in `room.rs`.
