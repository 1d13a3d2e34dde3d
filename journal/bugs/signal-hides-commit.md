# A signal raised a plain exception, though the commit had applied

**How it showed.** Ctrl-C or an alarm came during a blocking Python commit, and the reply came
before the next check for signals. In 20 calls of 20 the caller got the handler's own exception,
which says that nothing was applied.

**Cause.** The handler ran just after the native call had ended. Asked how it stood, a call that had
ended always answered that nothing was applied. `SystemExit` was never turned into an `InDoubt` at
all.

**Fix.** `tessel_ffi::Call` remembers how it ended. Python asks it after any exception, up to the
moment that `atomically` returns.

**Cost.** A `SystemExit` in a commit is now also an `InDoubt`, so `except InDoubt` catches it, as
it does an interrupted commit. [`except Exception` does not](swallowed-exit.md).

**Test.** `test_a_signal_that_comes_with_the_reply_to_a_commit_leaves_a_doubt` in
`python/tests/test_attempts.py`.
