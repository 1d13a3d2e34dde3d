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

From Python 3.11 on, the cancel scopes of those versions also swallowed any `CancelledError`, whatever its
context, if no one else had cancelled the task. They ask their `_uncancel` method, which is now wrapped.

The cancel scopes of anyio 3 swallow any `CancelledError` in `__exit__` itself. A `with` statement looks
that up before the call begins, so it is too late to wrap it. `tessel.aio` therefore refuses a
transaction once anyio 3 has been used. It looks as the call begins.

That left a call whose commit was sent before the first use. With anyio 3.6 and 3.7, `fail_after` around an `await` of
its task raised a plain `TimeoutError`, though the call committed. Nothing that the call raises can help: the scope cancels
the waiting task again, which replaces the error. To refuse as soon as anyio 3 is imported, or installed, would stop programs
that never use it. But its first use imports its backend. So a finder in `sys.meta_path` fails that one import while any call is
running, and no scope of anyio 3 can exist beside a call. The error is a `RuntimeError`, because a `tessel.Error` would tell
a handler around the `await` that nothing was applied. This also replaced a second look before each commit.

**Cost.** A cancel scope that cuts a commit short now raises `Cancelled`, which stops the task unless
it is caught. A task group that does so raises an `InDoubt`. This relies on private parts of anyio, and
was tried with eight versions from 4.0 to 4.16. A program that uses anyio 3, even through another
package, must upgrade it to use `tessel.aio`.

**Tests.** `test_a_cancel_scope_of_anyio_does_not_swallow_a_doubt` and those after it, in
`python/tests/test_cancelling.py`. They use stand-ins for the versions before 4.6.
