# A handle that came in a pickle kept nothing at first

**How it showed.** A process unpickled a handle and was paused, and the sender dropped its own. The variable was
reclaimed if the receiver was a forked child, had its connection from the same pickle, or lost its node just then.

**The cause.** A hold counts once the variable's host has logged it. The gateway tells the host in the background,
and a child connected only after a second. The handle existed before either.

**The fix in Python.** Unpickling waits for the host (`_arrival.py`). The wait needs only the connection's I/O, so it is
safe in a body, in an event loop and after a fork. A pickled handle has its sender's addresses, so a receiver with no
connection can make one. While the host does not answer, unpickling waits on, because an error would hang a
`multiprocessing` pool for good. An event loop has other work to do, so it gets `Unreachable` after 5 s.

A round trip for each handle took 0.5 ms at best and 3 ms on a busy machine, which is up to a minute for 20,000. So only
each host's first handle waits at once, and the others share a wait when the unpickler is dropped. That is sound only if
it is dropped at once, so it is done only if the calling instruction names a `loads` or `pickle.load`. Under an
`Unpickler`, which may be kept, and in Python 3.10, each handle waits for itself.

**The fix in Rust.** `Deserialize` cannot await, and may be blocking the runtime that serves the connection. So it waits
through a second session, on a thread of its own (`escort.rs`). It fails after 10 s, or if there is no connection.

**What it cost.** A round trip for a handle that the process did not hold. On a busy machine a pickle with 20,000 takes
1 to 2 s, but in Rust or under an `Unpickler` each takes its own round trip. An event loop stands still meanwhile, and for
a whole outage that begins in the middle of a pickle. A pool that is passed a handle stands still while that handle's host
is down, and cannot be joined, whatever the timeouts of its calls. A pickle of a cluster that has gone takes 2 s to load.
A Rust program can no longer deserialize a handle before it connects; it can read the message as a `Dynamic`.

**What the fix first broke.** Ctrl-C waited for the host, and was discarded if it came in the shared wait, which is in a
`__del__`. A thread that connected meanwhile could make `loads` raise. `tessel dump` deserialized handles with no connection.

**What remains.**

| case | why it was not fixed |
| --- | --- |
| Python has no connection, and the sender's addresses give it none. | There is no one to tell, and a cluster that has gone looks the same. To wait would hang on an old pickle. To raise would hang a pool whose workers get their addresses or certificates later. |
| `Tessel::handle`, and `AnyHandle::from_dynamic` outside a transaction | The escort could serve them too. But `handle` promises that a missing variable shows only when it is used, and the commands call it for ids of any age, and during outages. `from_dynamic` cannot report an error. `import` is the form that waits. |

Go, Java and TypeScript get a handle from outside only by `import`, which waits for the host.

**The tests.** `python/tests/test_pickles.py` and `crates/tessel/tests/library/deserializing.rs`. Each has the expected
failure for its language.
