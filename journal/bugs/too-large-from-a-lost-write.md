# `TooLarge` came from a value that was never committed

**Who found it.** An outside test of lost commits.

**How it showed.** A body wrote as many values as a variable said. A failover lost a write that said too many, and the call failed with `TooLarge` all the same.

**The cause.** A body's own error was confirmed, but an error that the attempt had noted was returned at once. So was one from sending a commit or a park.

**The fix.** All three leave through `confirm_error`, unless they are `Timeout`, `Closed` or `Unreachable`. An attempt that has read too many keys cannot send their conditions, so it confirms only that what it saw is durable.

At first `confirm_error` did not enrol the connection, as every other confirmation does. An attempt that had read its first handle at a host was then never confirmed, and reran without end.
An outside test found that, and `test_handle_sources.py` has the case.

**What it cost.** Such an error takes one more round trip, and becomes `Unreachable` if a host that was read has gone down.

**The test** is `no_call_is_too_large_because_of_a_write_that_a_crash_then_loses`, which fails without the rule `FailuresAreConfirmed`.
