# Idle strangers failed a node's health checks

**How it showed.** With 200 idle connections to the HTTP port, six health checks in a row failed,
which is when the shipped probe kills a node.

**The cause.** The port served 64 connections, for 10 s each, and made the rest wait. A caller
needed no certificate to take a place.

**The fix.** A new connection takes the place of one whose answer has not begun: the oldest from the
address that has the most. A caller on the node's own machine is spared for its first 100 ms, so
that a flood cannot cut short the handshake of `tessel health`. The kernel's backlog is now 4,096.

**What it cost.** With more than 64 callers at once, some are hung up on where they used to wait.
Strangers on the node's own machine are turned away at only 640 a second, so several thousand of
them can still delay a check by seconds.

**The test.** `idle_strangers_do_not_keep_a_health_check_out`.
