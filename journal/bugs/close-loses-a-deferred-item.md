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

**Once the process has gone.** A host dropped any results that had handles as soon as their session was known to be gone, since a record may be kept for days and garbage
for only five minutes. `resolve_with_results` then said that the commit was applied, with an empty list. So did a second request after a close, since the first had ended the session.

The invariant is now that a record has its results for as long as it lasts (`reclaim/outcomes.rs`). They keep their variables until the session is gone and the commit is eight
collection periods old, which is 160 s. The host then logs them again without their references, which a replica of 0.3 applies in the same way. By then every participant has decided
the commit, so none stores such a result. Whoever resolves it finds the references again in the bytes, and holds the variables that are still there.

Reading that code showed another way to an empty list. Participants forget a commit at different times, and one that still knows its outcome may be asked for that alone.
`resolve_with_results` now says "forgotten" then (`results_that_one_host_has_forgotten_are_not_called_empty`).

**What it cost.** What only a killed worker's last takes refer to is reclaimed about two minutes later than before. Their bytes stay for `--keep-outcomes`.

**What is left.** The item's variables may have been deleted, and then reading one is `NotFound`. They cannot last as long as every outcome, since P5 allows five minutes to what no
process or name can reach. If the worker ran the take, they can go at the first collection after its exit. An export would keep them, but a doubt means that the cluster
may be out of reach, and to export at every such commit would keep all that busy consumers take. A leader of 0.3 still drops the results.

**The tests.** `test_interrupted.py` has a program in another language resolve each doubt. There are also
`an_item_that_the_worker_took_outlasts_its_connection`, `test_an_interruption_just_after_the_commit_loses_no_item`, and the story
`a_dead_workers_item_lasts_as_long_as_its_outcome`. The later finds and what is left are in `test_outcomes.py`.

A failover can shorten the 160 s. With a period of 2 s and nodes that were killed, an outside test saw variables go after 13.6 s in place of 16. The likely cause is that
`release_results` measures age by the cluster's clock, which leaps at a failover. That is not confirmed, and not fixed.
