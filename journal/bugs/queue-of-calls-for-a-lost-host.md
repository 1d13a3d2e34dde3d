# Calls that needed a lost host each held up a queue

**How it showed.** A hundred reruns queued for one variable on a healthy host, and each then went on to a host that had
lost its majority. A call that needed only the variable waited 8 to 12 s. If the reruns went on to a key of an undecided
commit instead, it waited over 20 s.

**The causes.** Each rerun kept the lock until the healthy host asked its gateway about it, which takes about 100 ms.

In the second case each rerun gave up its locks as soon as it was [stuck](stuck-rerun-keeps-its-locks.md). But a
batch had answered its first query, which was therefore still in the host's wait queue. That query was granted the lock
when the batch ended, and the call kept it until the host's next sweep, a second later.

**The fix.** A call that sends a request to a host which has had no leader for a second gives up its other locks at once.
So it does with any lock that the same request is granted elsewhere (`gateway/scheduler/leases.rs`). And a host drops a
stuck call's other queued queries, unless those are stuck too (`host/scheduler/stuck.rs`). It looks at only the last
eight. At first it looked at all, so a hostile worker's 4,096 queries of one priority cost 16 million steps in each sweep.

**The cost.** Such a call may lose an attempt if the host comes back within the next 100 ms. A dropped query that is still
wanted is sent again, and keeps its priority. Until a gateway has missed the host for a second, each call still keeps the
lock for 100 ms, so the other call above waits up to about 2 s.

**The tests.** `reruns_that_turn_to_a_lost_host_do_not_each_hold_up_a_queue` and
`reruns_that_leave_a_batch_for_an_undecided_key_do_not_each_hold_up_a_queue`, in `lab/sim/tests/stories/outages.rs`,
and the host's `stuck_queries_of_one_call_do_not_each_examine_all_the_others`.
