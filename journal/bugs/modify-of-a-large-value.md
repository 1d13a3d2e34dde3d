# TypeScript's `modify` wiped a large value

**How it showed.** A variable held an order with 100 KB of notes. After
`modify(tx, (it) => ({ ...it, isPaid: true }))` it held only `isPaid`, and the call had succeeded.
Any value that did not fit the request's buffer, which starts at 4 KiB, could be lost in this way.

**Cause.** The [fix for concurrent calls of `modify`](concurrent-modify.md) reads the value again
with `var.reread`, and expects the reply at once. A reply that does not fit its buffer goes to the
pump instead. The client then gave the change its own marker for a pending reply, which is a symbol.

**Fix.** That request's reply has a buffer with room for any value. Any other request that is not
answered at once when it should be now throws.

**Cost.** 2 MiB of address space for each thread that loads the package.

**Test.** "modify gives its change the value, however large that is", in
`clients/typescript/test/client.test.ts`. `clients/conformance/test_sizes.py` tries the operations of
all five languages with values on either side of each buffer's size.
