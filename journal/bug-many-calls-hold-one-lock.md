# One worker's many calls keep others from a variable

**How it showed.** A worker sent 8,000 requests for the lock on one variable, each as a call of its
own, and then only heartbeats. Another worker's write was still waiting after a minute, and would
have waited for over two hours.

**The cause.** The limit on holding a lock is for each call, and the oldest call goes first. So each
of the 8,000 gets its second before any younger call.

**The fix.** There is none yet, and none was tried. When one call overruns, its connection's other
calls could go to the back with it, but a worker would then let each lock go just in time. The time
that a connection's calls hold a lock has to be added up, and connections must then take turns. That
changes the rule that the oldest call goes first, on which P6 rests.

**What it cost.** Nothing so far.

**The test.** `known_issue_many_calls_that_never_end_keep_no_one_from_a_variable`.
