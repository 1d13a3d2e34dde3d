# A TypeScript test could let its event loop end

**How it showed.** By reading, and then by making the process stand still for 120 ms after the test's body had set its timer.
That failed every time, with "Promise resolution is still pending but the event loop has already resolved".

**The cause.** The test was wrong. It waits for an unreferenced immediate, and only the body's short timer kept Node alive
for that. After a stall the timer fired first, so Node ended with the immediate still queued.

**The fix.** An interval, which is made outside the body, keeps Node alive. The bodies and the assertions are unchanged.

**What it cost.** Nothing.

**The test.** "a body does not wait for its own time limit, nor for any timer if it can be aborted", in
`clients/typescript/test/client.test.ts`.
