# Deferred moves to another host's queue stalled each other

**Found by.** an outside test of deferred operations

**How it showed.** Two consumers made about 20 moves a second, against 800 with `pop` and `push`.

**Cause.** It was a cycle. One had an intent on the target, and its take waited for the other's lock on the source. The
other waited for that intent. A timeout of 100 ms ended it.

**Fix.** A commit that has intents on other hosts never waits for a lock. It is refused.

**Cost.** Under contention, more takes fall back to running in the worker.

**Test.** `consumers_that_pass_items_to_another_hosts_queue_do_not_stall_each_other`, which fails without
`DecidersAwaitNoLock`.
