# Idle strangers failed a node's health checks

**How it showed.** With 200 idle connections to the HTTP port, six health checks in a row failed,
which is when the shipped probe kills a node.

**The cause.** The port served 64 connections, for 10 s each, and made the rest wait. A caller
needed no certificate to take a place.

**The fix.** A new connection takes the place of one whose answer is not being worked out: the
oldest from the address that has the most. That includes one that does not read its answer, since 64
of those, asking for a large `/metrics`, kept a check out too. A caller on the node's own machine is spared for its first 100 ms, so
that a flood cannot cut short the handshake of `tessel health`. The kernel's backlog is now 4,096. Up
to 256 callers are spared at once: with only 64, a check timed out behind a full backlog.

**What it cost.** With more than 64 callers at once, some are hung up on where they used to wait.

**A flood from the node's machine.** With 12,000 connections open or waiting, checks took 1.8 s or timed out, since each 256 strangers were spared for 100 ms. The time in
the kernel's backlog now counts, unless the caller has sent a whole request or a whole first record of TLS. A shorter grace for all would cut short honest checks on a busy machine.

**Open.** A local flood that begins real TLS handshakes looks just like honest checks, and is still turned away at 2,560 a second.
`known_issue_unfinished_handshakes_do_not_hold_up_a_health_check` shows a wait of over a second behind 4,000. A timeout needs the kernel to drop connections too, which no test can make steady.

**The tests.** `idle_strangers_do_not_keep_a_health_check_out`, `a_stranger_that_has_idled_in_the_backlog_holds_up_no_one_behind_it` and
`a_visitor_that_does_not_read_its_answer_may_be_turned_away`.
