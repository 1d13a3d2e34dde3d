# Closing a Python connection beside a timed call panicked

**How it showed.** A signal's handler closed the connection just as a call with a timeout began. The
call raised `PanicException`, which is not even an `Exception`, in place of `Closed`.

**Cause.** Giving a call up polls it once. A call that had never been polled then made its timer,
which needs a runtime, and the closed connection had none.

**Fix.** The timer is made only when it is polled (`Limit::reached`). A call that has been given up
is seen to be cancelled before that.

**Cost.** Nothing.

**Tests.** `a_timed_call_on_a_closed_connection_ends_without_a_runtime`, in
`tessel-ffi/src/limit.rs`.
