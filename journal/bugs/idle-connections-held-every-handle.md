# Idle connections held every handle

**How it showed.** A Python program with 50,000 handles took 59 MiB with one connection, and 560 MiB with 49 more that it
never used. Go, Java and TypeScript share the code.

**Cause.** Every open connection took every hold of the process, and told the variable's host of it.

**Fix.** A connection takes a hold if it is holding the variable as a handle is made, since the handle may have come from there.
That is asked for each new handle, and not only the first: the first may have come from an attempt that is never confirmed. A hold
that no open connection has goes to the oldest open one. An unpickled handle is also taken by the connection that tells its host.

Two cases still give a hold to every connection. One is a handle that a client of the C ABI makes from bytes which no connection holds,
because whichever connection uses it first must tell its host. The other is a forked child that still relies on its ancestors.

**Cost.** A connection that is closed while its handles live now hands them over at that moment. So it lingers until the next close,
where it used to end at once if an open connection had had time to become sure of them.

**Test.** `test_idle_connections_spend_no_memory_on_handles_that_they_have_not_used`, in `python/tests/test_handles.py`.
