# A command took a signal for a node's silence

**How it showed.** The Python tests were run while their processes were stopped at random, for a moment each. Now and then
`tessel why` said that the only host of a healthy node was not served. Ctrl-Z and `fg` could do the same to any command
that surveys the nodes, and could fail a backup.

**The cause.** Linux ends a read with `EINTR` if its socket has a timeout and the process is stopped and continued, or
handles a signal. One of the two blocking connections to a node read again then. The other, `Line`, took it as the node's failure.

**The fix.** The stream that both use reads again. At first its time limit then [started again too](signals-put-off-a-time-limit.md).

**What it cost.** Nothing.

**The test.** `a_signal_is_not_taken_for_silence`, in `crates/tessel-node/src/probe.rs`.
