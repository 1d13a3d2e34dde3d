# A result that was delivered after a close held nothing

**Who found it.** An outside test of the clients, in Python and TypeScript. It is in 0.5 too.

**How it showed.** A connection was closed just as its deferred take committed. The call gave the item, or a doubt that resolved to it, but the variable in the item had been reclaimed.
The process had no other handle and no open connection.

**Cause.** The C ABI forgot a closed connection unless it had a hold at that moment. The result's handles were made afterwards, and found no connection to hold them.

**Fix.** A connection stays on the list for as long as its session lasts, and the result keeps that session.

**Cost.** One allocation for each connection.

**Test.** `test_a_result_that_is_delivered_after_its_connection_has_closed_keeps_its_variable` in `python/tests/test_handle_sources.py`.
