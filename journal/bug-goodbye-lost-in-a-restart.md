# A goodbye is lost when its node restarts

**How it showed.** A worker on a machine with no node exited cleanly, and its node was restarted soon
afterwards. All older garbage on the hosts that it had used then stayed on disk for good (P5). So it did when
a program that is its own node closed, and was started again under a new host name.

**The cause.** A gateway keeps a goodbye only in memory (`Holds::end`), until each host next asks about that
session, which may be a period later. After a restart the session is merely unknown. Only a node on the
worker's machine can prove that it has gone, and until then it keeps all that it might have held.

**Open.** No fix was tried. The gateway could pass a goodbye on to the session's hosts at once, and a node
that is stopping could wait for them to log it. A crash just after a goodbye would still lose it, unless the
worker waits too.

**The test.** `known_issue_a_goodbye_outlasts_a_restart_of_its_node` in `lab/sim/tests/reclaiming/leaks.rs`.
