# A cancelled commit's outcome answered another request

**Found by** `no_nonsense_stops_a_node`, with seed 7922311550321022090. That test sends random requests, and reuses their ids. A connection's count of parks fell below zero, which stopped a node that had overflow checks.

**The cause.** The news of a commit that may place a job waits until that host has recorded the decision. It kept its callers meanwhile, even one that was cancelled. If the worker had used the request's id
again, the news answered the new request. A park thus left the connection's table, but was still watched. It was later woken, and taken off the count a second time.

**What else it could harm.** By the code, a node of any build would stop if that park was woken after its connection had closed, and another commit with that id would be told that it had committed.
Tessel's own clients never give one id to two requests, so neither can happen to them.

**The first fix was not enough.** It made the count follow the table, and left both of those.

**The fix.** A commit's news goes only to a request that asks about that commit.

**The test** is `a_cancelled_commits_outcome_does_not_answer_the_next_request_with_its_id`, in `gateway/src/sessions/tests.rs`.
