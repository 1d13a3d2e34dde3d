# An operation was refused, and the rest of the body committed

**How it showed.** A Java body took from three bins on an executor's threads. Each take was refused
inside its `Future`, the add to the cart committed, and 30 units became 45. The same could happen to
an asyncio write beside a branch, and to a task of a failed branch whose error the body swallowed.

**Cause.** The client raised the error without telling the attempt. The ABI ignored late requests
from a failed branch, even one whose writes were kept.

**Fix.** A client reports each refusal to the native library (`binding::refuse`, or the request
`refuse`), which fails the attempt. The ABI commits only if each failed branch that had a request
refused has been undone.

**Cost.** Such bodies now end in `Misuse`. The ABI has one more request. A thread that first uses a
`tx` after the body has returned is [refused too late](late-thread.md) to stop the commit.

**Test.** "an operation that is refused on another thread fails the attempt" in
`clients/conformance/cases/attempts.yaml`,
`test_a_refused_write_that_gather_swallows_applies_nothing`, and
`TestAnOperationThatIsRefusedAfterItsBranchFailedCannotCommit`.
