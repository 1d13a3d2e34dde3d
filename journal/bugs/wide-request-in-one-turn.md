# Wide transactions stall a node

**How it showed.** Nine programs each read 200,000 elements of an array in one transaction after another,
which is within the limits. With no fault, nodes stood still and lost their leads, and calls that were parked
on unrelated bags woke over a second late (P4). It does not show in every run.

**The cause.** A leader attempts each request as a whole, so that its answer comes from one state
(`host/mod.rs`), and a turn of the event loop served every request that had arrived. A turn of 300 ms outlasts an
election. The gateway may also spend 690 ms of P4's second on purpose, which leaves little slack.

**What is fixed.** [One part was quadratic](locks-given-back-one-by-one.md). And a turn now takes no further
request for its hosts once it has served 16,384 keys, so wide requests that arrive together each get a turn of their
own. That costs a pass of the event loop for each, and changed no format. At load 130 the nine programs
still made about 1 wake in 100 late, with or without this.

**Locks.** A profile of the longest turns showed mostly the lock table: about 60 ms to take 100,000 locks, 80 ms to release
200,000, and 70 ms to check them at the commit, often all in one turn. Releasing in slices, and retrying one wide request in a
turn, made no difference that could be measured in a debug build. So a wide read now also takes its locks 8,192 at a time
(`host/src/scheduler/wide.rs`), and a key that has only readers is checked without visiting them. These are three alternating runs
of 20 s, in release builds on eight cores of a busy machine. The parts were not measured apart in those builds.

| | slowest small read, ms | sixth slowest, ms | late wakes | leads lost |
| --- | --- | --- | --- | --- |
| before | 824, 1,010, 198 | 241, 282, 157 | 0, 8, 0 | 4, 9, 0 |
| after | 428, 158, 172 | 94, 93, 77 | 0, 0, 0 | 2, 0, 0 |

**What is still open.** One commit is still validated, logged and applied in one turn, and one read is answered in one. One
turn in those runs took 267 ms and moved a lead. A leader would have to validate in slices, holding intents on what it
has checked so far. That changes the commit kernel, and was not tried.

A later run of the nine programs, with a release build, had no late wake in 1,518 and lost no lead. Its profile was flat: no function had over 7% of the
nodes' time. A wakeup that is put off [no longer waits for a stalled gateway](late-wakes-under-overload.md).

Two rules that would instead excuse a busy leader were rejected. A leader could warn its followers before a long
turn, but a pause just then would slow its failover. A second thread could vouch for a loop that is using CPU,
but it would need connections of its own, and wakeups would be as late as before.

**The tests.** `wide_requests_that_arrive_together_are_served_in_turns_of_their_own` in
`lab/sim/tests/stories/large.rs`, `host/src/tests/wide.rs`, and `known_issue_a_wide_commit_is_validated_over_several_turns` in `host/tests.rs`.
