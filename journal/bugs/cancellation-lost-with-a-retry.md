# A timeout of asyncio or gevent was lost with a retry

**Found by.** An outside test of the Python client.

**How it showed.** Calls stayed parked past their limits, and committed when stock came.

**Cause.** A `TaskGroup` or `gather` raised a task's retry in place of the cancellation, and the retry was discarded
with its attempt. An exception that gevent threw in counted as the body's own.

**Fix.** After each body, the call compares the task's count of cancellations with the count before. In Python 3.11 and
3.12 a `TaskGroup` miscounts when a task fails, so its wrapper corrects that inside a body. Python 3.10 has no count,
and only `gather` is covered there. An exception that comes out of a greenlet's switch ends the call, as a signal's
does.

**Cost.** A body can no longer swallow its task's cancellation and commit.

**Test.** `test_a_cancellation_that_a_retry_replaces_ends_the_call` and
`test_a_timeout_of_gevent_is_not_discarded_with_an_attempt` in python/tests/test_interruptions.py.
