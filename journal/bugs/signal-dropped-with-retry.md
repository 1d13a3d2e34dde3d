# An error from a signal's handler was dropped with a retry

**How it showed.** A Python program limited a call with `SIGALRM`, whose handler raised an ordinary
`Exception`. If the signal came just after a branch had retried, the next branch ran and committed. If the
whole body had retried, the call parked. Either way the program never saw the exception.

**Cause.** A body may turn its `Retry` into another error, so whatever it raises after a retry is discarded.

**Fix.** An error ends the call if its traceback passes through a function that is a signal's handler
(`is_from_signal` in `_running.py`). The handler must still be installed by then.

**Cost.** A branch or a body that fails with anything but `Retry` takes a few microseconds more.

**Test.** `test_an_error_from_a_signal_is_not_dropped_with_a_retry`.
