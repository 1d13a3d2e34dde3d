# A cancelled `gather` hides the doubt of a call in it

**How it showed.** `asyncio.wait_for` ran out on a `gather`, one of whose calls had committed. It
raised a plain `TimeoutError`.

**Cause.** The call's task ends with `Cancelled`, which is an `InDoubt`. But `gather` passes on the
error of only one of its tasks, and a `TaskGroup` discards every `CancelledError`.

**What was tried.** [Wrapping asyncio's timeouts](bug-asyncio-timeouts.md) shows a doubt that reaches
them. Raising a doubt that is not a `CancelledError` would not help here: `gather` ends with the first
task's error, before the call has raised anything. Nor can one exception carry several calls' ids.

**Cost.** None.

**Test.** `test_known_issue_a_cancelled_gather_does_not_hide_a_doubt` in
`python/tests/test_attempts.py`.
