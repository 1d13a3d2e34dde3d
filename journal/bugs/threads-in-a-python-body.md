# One Python thread's abandoned branch undid another's writes

**How it showed.** A body picked the lines of an order in a thread pool, each with an `or_else`. The
call succeeded with only some of the lines applied.

**Cause.** An attempt has one list of writes, and abandoning a branch cuts off its end. Nothing kept
another thread's writes out of that end.

**Fix.** A `tx` belongs to the thread that runs its body, in both forms, as in Java. Any other
thread gets `Misuse`, and the native library records that, so the attempt fails even if a `Future`
swallows it.

**Cost.** A body can no longer overlap its reads with threads. It can use `read_many`, or asyncio.
Each operation checks the thread's id.

**Test.** `test_a_tx_that_another_thread_uses_applies_nothing` in `python/tests/test_attempts.py`.
