# A handle that came in a pickle kept nothing at first

**How it showed.** A process unpickled a handle and was paused, and the sender dropped its own. The variable was
reclaimed if the receiver was a forked child, had its connection from the same pickle, or lost its node just then.

**The cause.** A hold counts once the variable's host has logged it. The gateway tells the host in the background,
and a child connected only after a second. The handle existed before either.

**The fix.** Python's unpickling connects if it must, and waits for the host (`_arrival.py`). The wait needs only
the connection's I/O, so it is safe in a body, in an event loop and after a fork. A round trip for each of
20,000 handles would take a minute, so only a pickle's first four wait at once. The others share a wait when the unpickler ends.

**What it cost.** On a busy machine, 2.5 ms for a pickle with a handle that the process did not hold, and 0.55 s for one with
20,000. An event loop stands still meanwhile. If a host does not answer, unpickling stalls for 5 s in every 35, and logs a warning.

**What remains.**

| case | why it was not fixed |
| --- | --- |
| The process has no connection. | A handle has no address, so there is no one to tell. To refuse would break a child that connects later. |
| The host does not answer in time. | To raise would hang a `multiprocessing` pool, and to wait on would stop an event loop for the whole outage. |
| An `Unpickler` is kept. | Nothing else marks the end of a pickle. |
| Rust deserializes a handle. | `Deserialize` cannot await, and to block may stop the very runtime that serves the connection. |

Go, Java and TypeScript get a handle from outside only by `import`, which waits for the host.

**The tests.** `python/tests/test_pickles.py`. Its expected failure shows the first case.
