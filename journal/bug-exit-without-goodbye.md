# A program that exits on a machine with no node can leak what it held

**How it showed.** On a machine with no node, what a `multiprocessing` child held was never
reclaimed, although the child had returned normally. The same is true of a Go program that exits
with handles, and of a Rust, Java or TypeScript program that exits with its connection open.

**Cause.** They send no goodbye, and only a node on their own machine can prove them gone. A forked
child leaves by `os._exit`, and Go by the bare system call, so neither runs exit hooks. The
library's own hook ends only the sessions that linger.

**Fix.** Only Python is fixed. Once a child's target has returned, `os._exit` is replaced by a
function that closes the connections first. Closing any earlier would take variables from threads
that are still running. That also covers a child that connects before its target begins or after it
has returned. A Python process that exits with a call parked on a daemon thread now says goodbye too.

**The rest is open.** Go has no hook to use. Ending open connections at exit was not tried, because
a program that forks to become a daemon would lose its child's variables.

**Cost.** A child's exit waits up to a second for each connection's node.

**Tests.** `test_a_child_that_returns_lets_go_though_no_node_can_see_its_machine` and
`test_a_child_lets_go_however_it_has_used_its_connection` pass.
`clients/conformance/test_exits.py` is expected to fail.
