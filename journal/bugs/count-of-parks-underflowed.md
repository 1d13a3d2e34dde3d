# A cancelled commit's outcome answered another request

**Found by** `no_nonsense_stops_a_node`, with seed 7922311550321022090. That test sends random requests, and reuses their ids. A connection's count of parks fell below zero, which stopped a node that had overflow checks.
A review of the design then stopped a node of the shipped build with three requests: a resolve, its cancel, and a park under the same id.

**The cause.** The news of a commit that may place a job waits until that host has recorded the decision. It kept its callers meanwhile, even one that was cancelled. If the worker had used the request's id
again, the news answered the new request. A park thus left the connection's table, but was still watched. It was later woken, perhaps after its connection had closed.
Tessel's own clients never give one id to two different requests, so it cannot happen to them.

**Two fixes were not enough.** The first made the count follow the table, which hid the crash from the fuzzer. The second gave a commit's news only to a request about that commit.
That left the other tables that keep a caller after its end, such as a wave's members. It also let a worker pile up cancelled resolves without limit while the host was away.

**The fix.** The gateway numbers each request itself ([why](../numbering-requests.md)), and both earlier fixes are gone. A cancel also drops its caller from the news that waits.
If a part ever wakes or starts a request that is in another state, the gateway ends that connection, and the node goes on.

An unknown connection now has the lowest role, where it had a worker's. One that the gateway has ended keeps its own role until the driver closes it, since it must get no answer, and not a refusal.

**What it cost.** A caller takes 24 bytes, not 16. The gateway's tests of admission run 1.3% more instructions (2,195 to 2,225 million, by callgrind, at optimisation level 1).

**The tests** are in `gateway/src/sessions/endings.rs`. One tries every order of six steps with one id. The simulator now ends each run by checking that no gateway keeps a request that has ended.
