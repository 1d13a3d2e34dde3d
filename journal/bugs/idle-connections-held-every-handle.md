# Idle connections held every handle

**How it showed.** A Python program with 50,000 handles took 70 MiB with one connection, and 572 MiB with 49 more that it
never used. Go, Java and TypeScript share the code.

**Cause.** Every open connection took every hold of the process, and told the variable's host of it.

**Fix.** A connection takes a hold only if it is holding the variable as a handle is made, since the handle may have come from there. A hold
that no open connection has goes to the oldest open one. An attempt shares the process's hold on each handle among its operations' arguments, until it ends.
The idle connections now add 2 MiB (92 and 94, in an unoptimised build).

**The first try** (`a36c0f92`) lacked that last rule, lost data, and was withdrawn. A body on one connection stored a handle that had come through another, and dropped it.
Its own hold reaches the host only with its commit, and the process's hold had ended with the handle. So the variable was reclaimed, and the commit stored a reference to nothing.
Rust had the same loss, since its handles are held by one connection. That led to [a check at the commit](reference-stored-too-late.md), by which such a commit now fails instead.

**Cost.** A commit that stores a handle from another connection first takes two rounds, to tell the variable's host and to see that the variable is there.
Two cases still give a hold to every connection: a handle that a client of the C ABI makes from bytes which no connection holds, and a forked child that still relies on its ancestors.

**Tests.** In `python/tests/test_handles.py`, `test_idle_connections_spend_no_memory_on_handles` and `test_a_body_may_store_and_drop_a_handle_that_came_through_another_connection`.
