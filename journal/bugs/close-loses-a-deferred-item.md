# Closing a connection lost the item of a deferred take

**Who found it.** An outside test of the C ABI saw it once.

**How it showed.** The close left the commit in doubt. A new connection resolved it as committed, with no results.

**The cause.** The worker had run the take itself, so no host had its result, and the connection dropped its own copy as it
closed.

**The fix.** At first the process kept such results, so another process got none. Now the id of the doubt carries them
(`crates/tessel/src/doubt.rs`). Only the process that made a call can learn its id, so whoever has the id has the results. The same goes for a Python
call that is interrupted just after its commit. The process's table of results has gone.

To have a host log them was rejected on paper. The worker runs a take exactly when a host cannot: for an item of over 64 KiB, over 64
operations, or a call that keeps losing. Each such commit would have needed a decider, and could have joined no batch.

**What it cost.** Such an id is twice as long as its items, and a client of 0.3 refuses it. Messages show it only as far as its `+`,
so that no log gets an item. That much still gives the outcome, and a request for its results is an error.

**A later find.** Another outside test asked some collections after the close, for an item with a handle. If a host had taken it, the result had been dropped with the
session. If the worker had, its variable had been deleted. Now a session lingers until its process has asked for such results, or exits (`later/unresolved.rs`).
A program that never asks therefore keeps one connection for each that it has closed with such a doubt.

**What is left.** Once the process has gone, a host still drops results that have handles, since a record outlasts its session by minutes or days, and must not keep
variables for that long. It could keep their bytes without their references. That was not tried.

**The tests.** `test_interrupted.py` has a program in another language resolve each doubt. There are also
`an_item_that_the_worker_took_outlasts_its_connection` and `test_an_interruption_just_after_the_commit_loses_no_item`. The later find and what is left are in `test_outcomes.py`.
