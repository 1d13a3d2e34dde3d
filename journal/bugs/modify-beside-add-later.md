# `modify` lost a deferred addition that ran beside it

**Found by** an outside test of the Go and TypeScript clients.

**How it showed.** In about one commit in a hundred, the variable had only the change of the `modify`.

**Cause.** The addition ran in the worker, between the read and the write of the `modify`.

**Fix.** In Go it takes the variable's lock, as every other write does. In TypeScript a `modify` starts its change only when no
`addLater` or `writeResult` is running. Rust and Python run a whole change in one step, and Java has one thread.

One lock below the ABI was considered. It could replace neither: Go must tell a change that writes its own variable from another
goroutine, which only its stack shows, and TypeScript's `write` cannot wait.

**Cost.** A Go change that adds to its own variable is `ErrMisuse`.

**Tests.** `TestAnAdditionWaitsForAModifyOfItsVariable`, TypeScript's "an addition does not come between the read and the write of
a modify", and the generated `clients/conformance/test_side_by_side.py`.

**Why the clients still have locks.** The library already runs each request as one step, so `modify` is the only operation that a client
orders itself. Its change is the program's own code, which runs between two requests. A lock below the ABI would have to make `var.write`
wait, and that is synchronous in TypeScript and asyncio. It also could not tell a change that writes its own variable from another
goroutine's write, and only the first must be refused. A compare-and-set would run the change twice in one attempt. Neither was built.

A later reading of each client found one more operation of two requests. A take whose item cannot be decoded is undone by the second, and in Go or TypeScript another operation could
[see the item gone meanwhile](wrong-type-uses-an-item.md). That is now caught below the ABI, for every client.
