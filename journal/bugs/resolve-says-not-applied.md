# `resolve` of an applied commit failed with errors that mean "not applied"

**Found by** an outside test of calls' outcomes.

**How it showed.** It raised `Unreachable` while the host of a handle in the taken item was down. With a timeout, it raised
`Timeout`, whose message says that nothing was applied.

**Cause.** `resolve` adopted the results, though it did not want them. And the clients gave any work the same errors at its limit.

**Fix.** `resolve` leaves the results alone. `resolve_with_results` needs no other host if its own session made the commit, and
otherwise waits for that host. At a limit both end with `InDoubt` and the same id, since the outcome is still unknown.

**Cost.** A program that caught `Timeout` from `resolve` must catch `InDoubt`.

**Tests.** `a_doubt_is_resolved_while_the_host_of_a_handle_in_its_result_is_down`, and
`test_a_commit_is_still_in_doubt_when_resolve_runs_out_of_time`.
