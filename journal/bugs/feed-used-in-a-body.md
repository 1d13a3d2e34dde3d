# A body that read a feed lost transactions when it reran

**Found by** an outside test of the clients.

**How it showed.** A TypeScript body called `feed.next()` and then `saveIn`. Its rerun got the next batch, so the first was skipped.

**Cause.** Go, Java and TypeScript did not refuse that call in a body. Python did, unless it had fetched the batch already.

**Fix.** Each refuses it with `Misuse`, as Rust does. Go can tell only if it is given `tx.Context()`. It costs nothing.

**Tests.** The case "a body cannot save a position apart from its transaction", and
`test_a_body_cannot_take_a_transaction_that_its_feed_has_fetched`.
