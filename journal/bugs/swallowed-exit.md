# A worker's loop swallowed the signal that should have stopped it

**How it showed.** A Python loop made calls under `except Exception`. A signal's handler raised
`SystemExit` or `KeyboardInterrupt`, and in 10 runs of 10 the loop went on. An action that made a
call of its own swallowed Ctrl-C in the same way.

**Cause.** An interruption in a commit [becomes an `InDoubt`](signal-hides-commit.md), which is
an `Exception`. A busy worker is nearly always in a commit.

**Fix.** These kinds of `InDoubt` leave `Exception` out of their method resolution order, which is
what `except` consults. `InDoubt` itself is still an `Exception`.

**Cost.** Only `except InDoubt`, or a handler for the interruption, sees the id of such a commit. A
program's own subclass of `BaseException` arrives as the `__cause__` of the doubt.

**Test.** `test_a_doubt_stops_a_loop_that_its_interruption_would_have_stopped` in
`python/tests/test_attempts.py`.
