# anyio hides the doubt of a call that it has cancelled

**How it showed.** `anyio.fail_after` ran out on a call that had committed, and raised a plain
`TimeoutError`. `move_on_after` raised nothing, and nor did a task group that had been cancelled.

**Cause.** The call raises `Cancelled`, whose context is anyio's own `CancelledError`. A cancel scope
follows the contexts, finds its own error, and swallows the doubt. A task group discards whichever
`CancelledError` a task ends with.

**Fix.** `Cancelled` shows no `__context__`, so it passes through every cancel scope. The cancellation
is still its `__cause__`.

**What is open.** Task groups. anyio discards the error in a local function, which cannot be wrapped.
A doubt that was not a `CancelledError` would get out, but asyncio would then take a cancelled task
for one that had failed.

**Cost.** A cancel scope that cuts a commit short now raises `Cancelled`, which stops the task unless
it is caught.

**Tests.** `test_a_cancel_scope_of_anyio_does_not_swallow_a_doubt` in `python/tests/test_cancelling.py`.
There `test_known_issue_a_task_group_of_anyio_does_not_hide_a_doubt` is expected to fail.
