# A rerun that waited behind an undecided commit kept its other locks

**How it showed.** A commit was left undecided by an outage, with an intent on `x` at a healthy host. A second call
locked `y` and waited for `x`. No one could change `y` until the outage ended, though that commit never touched it.

**The cause.** A gateway released the locks of a call that waited for a host which was down. This call's own hosts were
all healthy, and its gateway knew of no outage. Only the host knew what the call was waiting for.

**The fix.** A query is *stuck* once an intent that is a second old is in its way, or in the way of a query that it is
queued behind (`host/scheduler/stuck.rs`). The host releases the call's locks on other keys, and says `Stuck` to its
gateway, which releases those at other hosts. The query keeps its place at the undecided key.

A slow commit looks the same as an outage, and a call that gave way to every slow commit could starve. So an intent that
came after the query must have lasted as long as the query had waited by then. Likewise the gateway waits twice as long
each time before it releases that call's locks again.

At first a query gave up its locks only once at any instant, so that two could not keep waking each other. But the sweep
that made it yield also dropped any plain read of `x`. That had the query tried again, and it took `y` back for good. Now
every attempt gives the locks up, and it is the waking of their waiters that is put off, by up to 10 ms.

Those later wakings were first kept in a list. Three stuck queries of one call, each of which took the others' keys, then
made twice as many every 10 ms, without limit. They are now a set of keys
(`stuck_queries_of_one_call_do_not_wake_each_other_ever_more_often`). Such queries are still tried every 10 ms.

**The cost.** `Reply::Stuck` is a new message between nodes. Other keys are held up for one to two seconds at the start
of an outage. A call that gave up its locks may lose one more attempt.

**The tests.** The four that end in `keeps_no_other_lock`, in `lab/sim/tests/stories/outages.rs`. In `host/tests.rs`,
`a_stuck_query_keeps_no_other_lock_though_a_read_waits_beside_it` and
`a_query_outlasts_a_stream_of_slow_commits_on_its_two_keys`. A test there of a gateway that stops answering pings had
relied on the bug. Its query now waits for an older call's lock, and not for an intent.
