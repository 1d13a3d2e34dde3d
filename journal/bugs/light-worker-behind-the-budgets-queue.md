# After a failover, light workers still waited behind a flood

**How it showed.** `tessel torture --overload --seconds 120 --seed 1` failed P6 on 4 cores. After some nodes had been
restarted, the three usual workers on one node waited up to 3 s for their first reads, while that node's flood committed
about 10,000 calls a second. One moved to another node, and was served at once. This was after
[the first such bug](light-worker-behind-a-flood.md) had been fixed.

**The cause.** A request's tag in the budget's queue was drawn from the virtual time, which every admission advances,
from any queue. After an outage a flood has thousands of requests in that queue, and thousands more in the nodes' queues.
The budget's queue then gets only some of the admissions, and its front falls ever further behind the virtual time. So a
light session's request, which should go to the front, went behind the backlog. A trace of the queues in another run of
that seed showed it: the front was 460 tags behind, and nine light sessions had waited for over a second.

**The fix.** Tags are drawn from the front of the budget's own queue, and only for a request that joins it
(`gateway/scheduler/admission/credits.rs`). The virtual time counts only turns, which choose between the queues.

**The cost.** None is known.

**What has not been shown.** An earlier standstill of 2.3 s, after a pause of several nodes, fits this cause, but was not traced.

**The test.** `a_light_session_goes_ahead_of_a_backlog_that_shares_the_budget_with_others`, in
`gateway/scheduler/admission/tests.rs`. Without the fix, 1,074 commits go ahead of the light session's.
