# Leaving a feed or a snapshot hid a doubt

**Who found it.** An outside test of the clients.

**How it showed.** A call inside the block ended in doubt, and was applied. The block's own end then failed, and the caller got `Closed` or
`Unreachable`, which say that nothing was applied.

**The cause.** A snapshot ended as an attempt does, where the library's error outranks the body's. But only a snapshot's function may make calls.

**The fix.** The block's own error stands, unless it is a retry. In Rust that goes for a `Failure`. TypeScript's `await using` ignores a failure to close a feed,
since it cannot see whether the block has failed.

**What it cost.** A snapshot that swallows a retry and then fails gives its own error, and not `Misuse`.

**The tests.** `test_a_block_that_cannot_be_left_cleanly_keeps_a_doubt`, and one like it in each other client.
