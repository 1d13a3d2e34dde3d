# A load stored a generator's last row under every key

**Who found it.** Outside tests of the clients.

**How it showed.** A generator refilled one dict and yielded it 1,000 times. Nearly every key got the last row of its chunk. Also,
Python's blocking load failed in an exit hook, and a load that failed did not say how far it had got.

**The cause.** A chunk was gathered by reference, and encoded later. `ThreadPoolExecutor` takes no work once the main thread has
ended.

**The fix.** Go and Java encode each entry as it is yielded, and Python and TypeScript copy it. Python uses a plain thread, or
none if it cannot start one. The error that ends a load carries the count.

**What it cost.** One more copy of each entry. In Python that is a `deepcopy`, unless the entry is plain data or comes in a list
or dict.

**The tests.** `test_bulk.py`, `bulk_test.go`, `ValuesTest.java` and `client.test.ts`.

**What the fixes first broke.** A second outside test found three faults. An encoded entry did not keep a variable whose handle the
program then closed, so it now has holds of its own. Go checked a refilled row for lost fields as it was at the end of its chunk. And
[the check for unknown fields](unknown-fields-by-other-routes.md) refused to replace a value of another type.
