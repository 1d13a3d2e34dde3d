# asyncio's timeouts hid a commit

**How it showed.** `asyncio.wait_for` ran out while a commit was on its way, and raised a plain
`TimeoutError`. The commit was then applied, so a program that tried again paid twice.

**Cause.** The call raised `Cancelled`, which is an `InDoubt` and a `CancelledError`. `wait_for` turns
any `CancelledError` into a `TimeoutError`, and so does `asyncio.timeout` in Python 3.13.

**Fix.** A call cannot ask who cancelled it, and a real cancellation must stay a `CancelledError`. So
`_timeouts.py` wraps the two places where asyncio makes the `TimeoutError`. They raise a plain
`InDoubt`, as the call's own `timeout=` does.

**Cost.** Importing `tessel.aio` wraps `asyncio.Timeout.__aexit__`, and in Python 3.10 and 3.11 a
private function of `wait_for`. Other libraries' timeouts still see a `CancelledError`. [`gather` and `TaskGroup`
are wrapped too](gather-hides-doubt.md).

**Test.** `test_an_asyncio_timeout_does_not_hide_a_doubt` in `python/tests/test_attempts.py`.
