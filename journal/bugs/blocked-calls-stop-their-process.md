# Blocked calls kept their connection from starting any other

**How it showed.** A commit was left undecided by an outage, and 1,500 tasks of one process waited to read a variable
that it wrote on a healthy host. That process could start no call, on any variable, until the outage ended.

**The causes.** The gateway knew of no outage, so it counted the reads as only stalled, and it excuses just 1,024 of those
from credits. And each blocked call had a request open. A connection may have 8,192, half of them for locks, and wide
reads run out of [room in bytes](large-commits-fail-under-overload.md) sooner.

**The fix.** The host says when a query is [stuck](stuck-rerun-keeps-its-locks.md) behind an undecided commit, and a
stalled request that is stuck uses no credit. Once a connection has one, its later requests need not stall first.

A gateway keeps only a connection's oldest 2,048 stuck requests, or 16 MiB of them (`admission/stuck.rs`). That includes
those for a host that has had no leader for a second. It hands the rest back, and takes their calls' locks. The worker
sets such a query aside for a second, where it uses no credit and no room, and then gives it turns with the new calls.
[Commits are handed back too](commits-fill-a-connection-in-an-outage.md).
Keeping them all at the gateway, like parks, would only have moved the limit.

**The cost.** Workers have a new response, `Stuck`. A call that is set aside goes on up to a second after the outage
has ended, and its query is sent once a second until then. Beyond the same limits, calls for an unreachable host fail
at once, without their last chance of a second.

At first the worker handed out its credits only before it sent its requests. A park gives its credit back as it is sent,
and is not answered, so the calls behind it could wait for ever. Credits are handed out after sending, as they were before.

**The tests.** In `lab/sim/tests/stories/outages.rs`: `calls_that_wait_for_an_undecided_commit_use_no_credits`, and the
four others whose names contain `stop_no_other`. `a_call_that_parks_passes_its_credit_on_at_once` is in the worker's tests.
