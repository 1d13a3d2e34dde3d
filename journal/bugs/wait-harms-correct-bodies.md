# The wait for late work slowed, cancelled and hung correct bodies

**How it showed.** The first form of [that wait](late-thread.md) lasted up to 500 ms, for any
shorter timer and any new thread. These are single runs of correct programs on a busy machine.

| the body | with no wait | at first | now |
| --- | --- | --- | --- |
| races a read against a timer of 400 ms, ten times | 115 ms | 4,239 ms | 118 ms |
| does that on one variable from 16 tasks, for 3 s | 1,475 commits | 113 | 1,033 |
| does that with 450 ms, under an `AbortSignal` of 400 ms | commits | is cancelled | commits |
| writes a log file under fake timers | commits | hangs | commits |
| uses a new pool of eight threads in Java, eight times | 278 ms | 4,340 ms | 166 ms |
| calls `orTimeout`, or joins the first virtual thread | about 50 ms | about 550 ms | 16 ms |
| starts a pool's thread in a rerun, while another call waits for its lock | 31 ms | 535 ms | 15 ms |

**Cause.** A time limit that is never cleared, and a pool's idle thread, both passed for work.

**Fix.** The wait is at most 100 ms, or a quarter of what is left of the call's timeout. TypeScript
ignores any timer that is as long. It does not wait in a call that has a `signal`, nor if the timers
were fakes when it was loaded. Java waits for a thread only while that is running or sleeping.

**Cost.** More of the mistakes that the wait is for go unnoticed.

**Tests.** "a body does not wait for its own time limit, nor for any timer if it can be aborted" and the
test after it in TypeScript, which were also run on Node.js 24. In Java,
`anAttemptDoesNotWaitForIdlePoolsNorForAThreadThatWaitsForTheCommit`.
