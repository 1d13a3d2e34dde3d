# Idle connections hold every handle

**It is open. How it shows.** A Python program with 50,000 handles took 59 MiB with one connection, and 560 MiB with 49 more that it
never used. Go, Java and TypeScript share the code.

**Cause.** Every open connection takes every hold of the process, and tells the variable's host of it.

**A fix that was withdrawn** (`a36c0f92`). A connection took a hold only if it was holding the variable as a handle was made. That brought the program to 69 MiB, and lost data.
A body on one connection stored a handle that had come through another, and dropped it. The first connection's own hold reaches the host only with its commit, and the process's hold had ended with
the handle. So the variable was reclaimed, and the commit stored a reference to nothing. An outside test showed that in six runs of six, with no fault.

A sound fix must keep the process's hold on each handle that an attempt has stored until that attempt ends. Without that, such a commit would now fail with `Missing`, which is still wrong for a handle.

**Rust had the same loss,** with no such change, since its handles are held by one connection. A Rust attempt now keeps each handle that its body encodes.
That left [two more ways](reference-stored-too-late.md).

**Tests.** `python/tests/test_handles.py` has the expected failure, and `test_a_body_may_store_and_drop_a_handle_that_came_through_another_connection`.
