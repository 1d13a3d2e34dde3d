# The archive example lost orders, and stopped at some

**Who found it.** An outside test of the clients and connectors.

**How it showed.** PostgreSQL restarted during the first load, and none of the 20 orders that came and went meanwhile was archived. An order with a UUID, a NUL or an infinity stopped the program at every start.

**The cause.** With no saved position it dropped its consumer, and sought past all that the consumer had. It also took every value for JSON that `jsonb` accepts.

**The fix.** It drops a consumer only if that has lapsed, and only while `orders_progress` is empty, which is the operator's word. A load also takes from the feed every order that was removed before its snapshot.
`as_json` gives each value a form. A key that is too long for PostgreSQL's index, which would have stopped it in the same way, is stored as its hash.

An outside test of that fix found that a list of pairs, which was the first form of a map with an odd key, hid a record's counts from later changes. Such a key is now escaped in place.

**What is left.** Python cannot hold a foreign MessagePack extension, or a map with the keys 1 and 1.0. The archive stores the reason in place of such a record, says so, and goes on.
If one is there during the first load, the scan fails with `WrongType`, and the archive stops with nothing lost. That has no test.

**The cost.** A load takes up to a second longer.

**The tests** are in `python/tests/test_order_archive.py`.
