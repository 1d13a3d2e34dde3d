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

A wait is followed from key to key, so the calls behind one that waits for its own worker elsewhere are charged too.

**Many connections.** A gateway cannot tell which connections belong to one worker, so 100 with one call each still
had a second each. A call that has waited behind eight overruns now has a sixteenth of its limit, which is about 70 ms.
At first, overruns of that sixteenth counted too, and a call stayed in the crowd for good. Thirty honest workers with
bodies of 1.5 s then made 65 commits in four minutes, where they had made 91. Now only overruns of a full limit count,
and a call's own overrun clears its count. They make 121.

**What is still open.** The wait still grows with the number of connections, and those that let go just within their
limit never overrun. Until it has had the lock, a hostile connection's call looks just like an honest worker's. So
whatever the order, some honest call waits for half of them on average, and each must be given time for a body. Only
knowing who owns a connection would end that, and a process can fork, while an address is shared by honest workers.

Counting all the time that a call has waited behind bodies, and not only their overruns, was tried and withdrawn. It could shorten the wait only by a constant factor, and
honest crowds paid for it. In the simulator, 120 workers with bodies of 0.1 s made 763 commits in place of 948, and their longest call took 22 s in place of 15.

**What it cost.** An honest worker whose calls queue behind each other for over 8 s sees its
oldest calls overtaken, and each may lose an attempt after 8 s, 40 s and so on. In a queue where eight bodies have
overrun, each other body of over 70 ms may lose an attempt or two more. Keys are compared by a hash of seven bits, so a call is
sometimes charged for another key.

**The tests.** `one_connections_many_calls_keep_no_one_from_a_variable`, `many_connections_keep_no_one_from_a_variable`,
`a_wait_for_a_connections_own_bodies_is_followed_from_key_to_key`, `a_crowd_of_slow_bodies_keeps_committing` and
`a_long_queue_of_one_workers_calls_commits_as_fast_as_a_short_one` pass.
`known_issue_many_connections_that_let_go_in_time_keep_no_one_from_a_variable` is expected to fail.
