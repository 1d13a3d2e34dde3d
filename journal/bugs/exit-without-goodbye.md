# A program that exits on a machine with no node can leak what it held

**How it showed.** On a machine with no node, what a `multiprocessing` child held was never
reclaimed, although the child had returned normally. The same was true of a Go program that exited
with handles, and of a Rust, Java or TypeScript program that exited with its connection open.

**Cause.** They sent no goodbye, and only a node on their own machine can prove them gone. A forked
child leaves by `os._exit`, and Go by the bare system call, so neither runs exit hooks. The
library's own hook ended only the sessions that linger.

**Fix.** The hook now ends every session (`link/anchor.rs`). Other threads may still be running, so
first all sessions refuse calls, and no new one can connect. A session whose liveness lock a forked
child still has says no goodbye, so a program that becomes a daemon keeps its variables.

In Python, once a child's target has returned, `os._exit` is replaced by a function that closes the
connections first. Closing any earlier would take variables from threads that are still running.

In Go, closing the last client collects garbage, and releases the handles in it. After the usual
`defer client.Close()` in `main`, that leaves none, and the session says goodbye.

**What is open.** A Go program that exits with its client open, or with a handle still reachable. Go
runs no code at exit, and its runtime's own exit hooks are internal. `Close` cannot say goodbye, since
another client may use the handle later. Nor can a node take a closed socket for a goodbye, since a
proxy may have closed it while the worker lives.

Three other ways were tried, each in a small program:

| way | result |
| --- | --- |
| Add to the runtime's exit hooks with `go:linkname`. | Go's linker refuses the reference, unless every user turns that check off. |
| Leave a goodbye in a corked socket, for the kernel to send at exit. | The kernel sends it after 200 ms, while the program lives. |
| Fork a process that waits for the program to end, and then says goodbye. | It works on a plain machine. In a container, which is where a worker usually has no node, the kernel kills it as the program ends. |

**Cost.** A Python child's exit waits up to a second for each connection's node. The hook has
[costs of its own](goodbye-aborts.md). Go keeps a weak pointer for each handle. Once collections
have taken a second, it skips those that would take over a hundredth of its time.

**Tests.** `clients/conformance/test_exits.py`, where the last Go case is expected to fail, and
`test_a_child_that_returns_lets_go_though_no_node_can_see_its_machine` for Python.
