# anyio hid the doubt of a call that it had cancelled

**How it showed.** `anyio.fail_after` ran out on a call that had committed, and raised a plain
`TimeoutError`. `move_on_after` raised nothing, and nor did a task group that had been cancelled.

**Cause.** The call raises `Cancelled`, whose context is anyio's own `CancelledError`. A cancel scope
follows the contexts, finds its own error, and swallows the doubt. A task group discards whichever
`CancelledError` a task ends with.

**Fix.** `Cancelled` shows no `__context__`, so it passes through every cancel scope. The cancellation
is still its `__cause__`.

A task group discards the error in a local function, which cannot be wrapped. But that function first
removes the task from the group's set, and the group ends by leaving its cancel scope. So the set notes
each task's doubts, and the scope raises them, or adds them to the group's other errors (`watch_anyio`
in `_timeouts.py`). Both are looked up late, so nothing is wrapped until a call first ends in doubt.

Before version 4.6, a group leaves its scope first, and only then waits for its tasks. At first the doubt
was lost there, and every later group's scope was kept for ever. The doubt is now added to such a group's
own errors, so it comes in an `ExceptionGroup`.

**What is open.** anyio 3 passes on its tasks' doubts by itself, except from a `TaskGroup.start` that is
cancelled. To add the doubt to its errors was tried, but a plain `Cancelled` then became a group of anyio's
own, which `except InDoubt` misses. The tests have only one version of anyio, so none shows this.

**Cost.** A cancel scope that cuts a commit short now raises `Cancelled`, which stops the task unless
it is caught. A task group that does so raises an `InDoubt`. This relies on private parts of anyio, and
was tried with eight versions from 4.0 to 4.16.

**Tests.** `test_a_cancel_scope_of_anyio_does_not_swallow_a_doubt` and those after it, in
`python/tests/test_cancelling.py`.
