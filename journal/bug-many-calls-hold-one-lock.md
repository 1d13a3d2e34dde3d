# One worker's many calls keep others from a variable

**How it showed.** A worker sent 8,000 requests for the lock on one variable, each as a call of its
own, and then only heartbeats. Another worker's write was still waiting after a minute, and would
have waited for over two hours.

**The cause.** The limit on holding a lock is for each call, and the oldest call goes first. So each
of the 8,000 gets its second before any younger call.

**The fix.** A call also goes to the back once it has waited eight times its limit for keys that
other calls of its own connection are working with. So all 8,000 go to the back after 8 s,
even if each lets go of the lock just in time. Their limits quadruple as usual, so each call is sent
back only a few times, but a call that comes later may wait three times as long as they have run. With
no factor, an honest queue of five seconds lost its order.

At first the wait was taken out of the limit itself. A call then reached the front with too little
left for its body, and 30 honest tasks with bodies of 0.2 s made half as many commits as before. So
the two times are counted apart.

**What is still open.** Connections are not added up, because a gateway cannot tell which belong to
one worker. So 8,000 connections with one call each do the same harm. Nor is a wait followed from
key to key, so a call may keep one lock while it waits for its own worker at another.

**What it cost.** An honest worker whose calls queue behind each other for over 8 s sees its
oldest calls overtaken, and each may lose an attempt after 8 s, 40 s and so on. Keys are
compared by a hash of seven bits, so a call is sometimes charged for another key.

**The tests.** `one_connections_many_calls_keep_no_one_from_a_variable`,
`a_long_queue_of_one_workers_calls_commits_as_fast_as_a_short_one` and
`known_issue_many_connections_keep_no_one_from_a_variable`.
