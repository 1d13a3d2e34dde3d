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
Strangers on the node's own machine are turned away at only 2,560 a second, so a full backlog
delays a check by about two seconds, and a larger flood from there can still fail it.

**Open.** A program on the node's machine kept 12,000 connections open or waiting. Five checks then took 1.8 s each, and
a sixth ran out of its 4 s. A shorter time of grace would cut short honest checks on a busy machine, and to spare only
callers that have sent something would just make the flood send a byte.
`known_issue_a_health_check_does_not_wait_for_strangers_on_the_nodes_machine` shows the wait with a smaller flood.

**The tests.** `idle_strangers_do_not_keep_a_health_check_out` and
`a_visitor_that_does_not_read_its_answer_may_be_turned_away`.
