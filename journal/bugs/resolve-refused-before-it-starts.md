# A `resolve` that could not start said that nothing was applied

**Who found it.** An outside test of the clients.

**How it showed.** A handler resolved a doubt under the context, signal or interrupt that had caused it, and got a plain
cancellation for an applied commit. A closed connection gave `Closed`.

**The cause.** Each client refused the request before the library saw it.

**The fix.** Go, Java, TypeScript and Python turn those errors of `resolve` into the same doubt.

**What it cost.** A loop that resolves until it has an answer needs a fresh context and an open connection.

**The tests.** The case "a commit is still in doubt if its resolve is cut short before it starts", and `outcomes_test.go`.
