# An internal `Retry` ended a Node.js process

**How it showed.** A body started two async helpers, and awaited them in turn. When the first
retried, the second was rejected too, and Node.js ended the process for an unhandled rejection.

**Cause.** Every operation of a stopped attempt is rejected, so that its task unwinds. The promise
of the second helper is the program's own, and had no handler yet.

**Fix.** The client hides the `unhandledRejection` event for the errors with which it stops a task,
and for no others (`unwinding.ts`). To leave dropped operations unsettled was not enough: the second
helper may be the one that retries, and its `finally` blocks would never run.

**Cost.** The package wraps `process.emit`. With `--unhandled-rejections=strict`, Node.js first
reports the same error as an uncaught exception, so that event is hidden too.

**Test.** "a helper that is stopped before it is awaited does not end the process" in
`clients/typescript/test/client.test.ts`.
