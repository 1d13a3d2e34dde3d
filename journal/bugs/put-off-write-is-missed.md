# Gathered calls of `modify` committed one change in asyncio

**Found by** two outside tests of the clients.

**How it showed.** Three gathered picks lowered a bin once. The process had earlier read that class with an unknown field.

**Cause.** Such a write must look at what it replaces, so it was put off. Reads that were already waiting missed it.

**Fix.** The write takes effect at once, and only its check is put off (`binding::content`). To make the writes before each poll
of a read was rejected: the check could wait for a prefetch that the paused read holds.

**Cost.** None. The queue of later writes has gone.

**Test.** `test_a_read_that_is_waiting_sees_such_a_write`.
