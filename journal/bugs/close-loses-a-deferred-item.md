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

**Once the process has gone.** At first a host dropped any results that had handles as soon as their session was known to be gone, since a record may be kept for days
and garbage for only five minutes. `resolve_with_results` then said that the commit was applied, with an empty list. It now says "forgotten" if any participant may have dropped them
(`results_that_one_host_has_forgotten_are_not_called_empty`).

Release 0.4 gave a record two lifetimes. It kept its results' bytes for `--keep-outcomes` periods, and their variables for eight, after which `release_results` logged them again without references.
That gave out handles on deleted variables in three ways. The outcome outlasted the eight periods. The cluster's clock, which measured them, leaps at a failover: an outside test saw 13.6 s in place of 16.
And a take that the worker ran had logged nothing, so its variables went at the first collection after its exit. `3eb9b55d` has that code.

**The rule now.** A record holds its results' variables for exactly as long as it lasts, and the default is eight periods, which fits P5.

- A worker that runs a take itself adds a `Write::Hold` with the item's references, at the host that stored the item. That adds no participant, and the write counts as a stored reference for listing,
  registration and the barrier. The host's record is then an `Outcome::Holding`. An item with no handle costs nothing.
- A claim's lease is a handle on its queue, and no record had held that. It uses the same variant, since to count it in `Returned` would have changed the digest that replicas of 0.4 compare.
- Participants drop their records at different times, and a resolver may be paused at any point. So it declares its own holds first, and then asks the item's host whether the record is still there.

| rejected | why |
| --- | --- |
| Every `Take` holds its item's references, with no new write. | A killed worker's plain pops would keep garbage too, and an item that the attempt put itself has no `Take`. |
| Every participant holds them. | Each would have to be listed at each variable's own host, which would become a participant. |
| The age of the commit also ends a record. | A process that stays in doubt for long and then dies would leave no time to resolve it. |

**What it costs.** A failover starts the eight periods again, so such garbage can outlast five minutes. Each claim's release makes its queue a suspect, so a busy queue that has no name is examined in every period. That was not timed.
Before an upgrade is finalised nothing can log the new write, and a leader of 0.4 still strips old records, so `with_refs` stays.

**The tests.** `test_interrupted.py` has a program in another language resolve each doubt. There are also `an_item_that_the_worker_took_outlasts_its_connection`,
`test_outcomes.py`, and the stories `a_dead_workers_item_keeps_its_variable_as_long_as_its_outcome`, `own_results_are_held` and `results_need_their_record`.
With `--deferred` the simulator kills workers and reads every handle that a resolution gives. Without `OwnResultsAreHeld`, 31 of its first 600 seeds failed.
