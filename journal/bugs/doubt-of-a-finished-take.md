# The doubt of a take that had just succeeded named no record

**Who found it.** An outside test of the clients. It is in 0.5 too, and only Python makes such doubts.

**How it showed.** Ctrl-C or a cancellation came just after a deferred take had committed, and the call raised `InDoubt`. The worker logged the id and exited.
Ten seconds later another process resolved it, and got an item whose variable had been reclaimed.

**Cause.** The commit's record had been released, so the id was a made-up one that only carried the results. Nothing outside the process kept their variables.

**Fix.** The release of a commit whose results have handles waits until the call's `Record` is dropped, which is when the program has them. If the program gets a doubt instead,
that has the commit's real id, and the release is never sent. It is then like any other doubt.

The first form of this fix left out the other half of a doubt, which is that its session lasts until it is resolved. If the connection was closed while another held the item's variable,
the live process got `Forgotten` for its own take, and an outside test lost 25 items in 297 doubts. `Record::keep` now keeps the session too.

**Cost.** One allocation for such a commit, and its release may wait for the next message or heartbeat. To resolve such a doubt now needs the commit's hosts.

**Tests.** Both begin with `test_the_doubt_of_a_take_that_had_succeeded`, in `python/tests/test_handle_sources.py`.
