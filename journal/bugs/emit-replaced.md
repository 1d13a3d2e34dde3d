# Another package could undo the hiding of a stopped helper's rejection

**How it showed.** A Node.js program replaced `process.emit` with a function that calls the one it had
found before Tessel was imported. The package signal-exit does that when it is first used. An
internal `Retry` then [ended the process](retry-ends-node.md) again.

**Cause.** The client wrapped `process.emit` only once, as it was imported.

**Fix.** Whenever an operation fails, the client checks that `process.emit` is its own wrapper, and
wraps it again if not. The rejection can be reported only after that.

**Cost.** One comparison for each failed operation. A program in which none fails is never wrapped.

**Test.** "a helper is stopped quietly after another package has replaced process.emit" in
`clients/typescript/test/client.test.ts`.
