# A body commits without the work of a thread that it did not wait for

**How it showed.** A body gave a take to a thread, added to another counter, and returned. The add
committed. The thread's take came later, and was refused. A goroutine, or a TypeScript task that
first awaits a timer, does the same. Rust's borrows and asyncio's list of tasks prevent it there.

**Cause.** Until the thread's next operation, nothing tells the attempt that it has more to do.

**Why it is not fixed.** The only sign is that something still refers to the `tx`. Go, Java and
JavaScript cannot tell that without collecting garbage before each commit. Python can, but a body may
rightly leave its `tx` in an object or a traceback, and the conformance suite requires such a body to
commit (`keep_tx`). The two cases differ only in what the thread does after the commit.

**Cost.** None.

**Test.** `test_known_issue_a_thread_that_uses_a_tx_after_its_body_applies_nothing` in
`python/tests/test_attempts.py`.
