# A slow task of an abandoned branch failed its call in asyncio

**Found by** an earlier test of the Python client. It was a known issue.

**How it showed.** One task of a `gather` retried, and its branch was abandoned. Another kept `tx` for over a second, so the
call failed with `Misuse`.

**Cause.** An attempt waits for everything that holds its `tx`, and did not ask whose work that was.

**Fix.** The coroutines of a task that an abandoned branch started do not count as holders, since each of their operations is
refused. Anything else that has the same `tx` still counts.

**Cost.** Such a call commits about 20 ms late.

**Tests.** `test_a_body_commits_beside_a_slow_task_of_an_abandoned_gather`, and the test after it.
