# A handle that came in a pickle kept nothing at first

**How it showed.** A process unpickled a handle and was paused, and the sender dropped its own. The variable was
reclaimed if the receiver was a forked child, had its connection from the same pickle, or lost its node just then.

**The cause.** A hold counts once the variable's host has logged it. The gateway tells the host in the background,
and a child connected only after a second. The handle existed before either.

**The fix in Python.** Unpickling waits for the host (`_arrival.py`). The wait needs only the connection's I/O, so it is
safe in a body, in an event loop and after a fork. A pickled handle has its sender's addresses, so a receiver with no
connection can make one. While the host does not answer, unpickling waits on, because an error would hang a
`multiprocessing` pool for good. An event loop has other work to do, so it gets `Unreachable` after 5 s. If no connection
can be made, the handle is refused, except that a pool keeps trying. A pool refuses to send a handle whose node does not listen.

A round trip for each handle took 0.5 ms at best and 3 ms on a busy machine, which is up to a minute for 20,000. So only
each host's first handle waits at once, and the others share a wait when the unpickler is dropped. That is sound only if
it is dropped at once, so it is done only if the calling instruction names a `loads` or `pickle.load`. Under an
`Unpickler`, which may be kept, and in Python 3.10, each handle waits for itself.

**The fix in Rust.** `Deserialize` cannot await, and may be blocking the runtime that serves the connection. So it waits
through a second session, on a thread of its own (`escort.rs`). It fails after 10 s, or if there is no connection.
`Tessel::handle` and `AnyHandle::from_dynamic` wait in the same way. A body does not wait for a handle that is in a value
that it has read, since its attempt holds that. The commands and benchmarks have no sender to answer, and must work in an
outage, so they use `binding::adopt`, which does not wait.

**What it cost.** A round trip for a handle that the process did not hold. On a busy machine a pickle with 20,000 takes
1 to 2 s, but in Rust or under an `Unpickler` each takes its own round trip. An event loop stands still meanwhile, and for
a whole outage that begins in the middle of a pickle. A pool that is passed a handle stands still while that handle's host
is down, whatever the timeouts of its calls, though it can be terminated. A pickle of a cluster that has gone cannot be loaded.
A child that has yet to connect cannot unpickle a handle while the whole cluster is down, and that breaks a
`ProcessPoolExecutor`. One that needs certificates must have them by then, as through `TESSEL_TLS`.
A Rust program can no longer deserialize a handle before it connects; it can read the message as a `Dynamic`.

**What the fix first broke.** Ctrl-C waited for the host, and was discarded if it came in the shared wait, which is in a
`__del__`. A thread that connected meanwhile could make `loads` raise. `tessel dump` deserialized handles with no connection.

A pool whose result was waiting for a host could not be terminated, so its program could not exit. A pickle that had a
connection to a cluster that had gone never finished loading. A frame that was kept, as by a profiler, put off the shared wait.
Rust asked only through its oldest connection, even if that was cut off, or was inherited from a parent that had forked.

To tell whether a pool is calling, Python looks at the caller's `__name__`, and took that for text. So unpickling raised
`AttributeError` in code whose globals had `None` there, as those given to `exec` may. Any name will now do.

Go, Java and TypeScript get a handle from outside only by `import`, which waits for the host. So must any other client
of the ABI, whose `hold` is for a handle in a reply.

**The tests.** `python/tests/test_pickles.py` and `crates/tessel/tests/library/deserializing.rs`.
