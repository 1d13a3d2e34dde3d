# Blocked calls keep their connection from starting any other

**How it showed.** A commit was left undecided by an outage, and 1,500 tasks of one process waited to read a variable
that it wrote on a healthy host. That process could start no call, on any variable, until the outage ended.

**The cause.** A request for a host that is down uses none of its session's credits. But this gateway knew of no outage,
so it counted the reads as only stalled, and a gateway excuses just 1,024 of those.

**What is fixed.** The host now says when a query is [stuck](bug-stuck-rerun-keeps-its-locks.md) behind an undecided
commit. A stalled request that is stuck uses no credit (`Admission::on_stuck`). About a thousand more are excused every
second or two, so a backlog of thousands still delays new calls for some seconds.

**What is open.** Each blocked call still has a request open, and a connection may have 8,192. Once that many are
blocked, no other call starts. Calls that wait for locks reach their share at 4,096, and then hold up other calls'
requests for locks. A fix would have the gateway keep stuck reads as it keeps parks, outside that limit.

Wide calls run out of [room in bytes](bug-large-commits-fail-under-overload.md) sooner. A key counts for 128 bytes, so
blocked reads of 786,000 keys in all hold up the connection's other requests over 2 KiB, which is about 16 keys. Before
the worker counted bytes, that took 2 million keys, and the other requests then failed.

**The cost.** A process has more requests waiting during an outage than it had.

**The tests.** In `lab/sim/tests/stories/outages.rs`, `calls_that_wait_for_an_undecided_commit_use_no_credits` passes,
and `known_issue_more_blocked_calls_than_a_connection_has_requests_stop_no_other` is expected to fail. So is
`known_issue_wide_reads_that_are_blocked_stop_no_other_wide_call`.
