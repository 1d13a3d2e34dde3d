# One test turned off the span that another looked for

**How it showed.** `each_attempt_is_a_span_inside_its_transaction_and_its_caller` failed once, with no `attempt` span in its log.

**The cause.** `tracing` decides once, for the whole process, whether a span is wanted. While there is only one subscriber, it asks
the subscriber of the thread that reaches the span first. The test had a subscriber for its own thread alone. If another test
made the process's first attempt just after that was installed, the span was turned off for both. A program with a global
subscriber is not affected.

**The fix.** The two tests of what is logged have a process of their own, `crates/tessel/tests/logs.rs`, and take turns there. Their
assertions are the same.

**The test.** To see the old failure, run the test alone, and have another thread make a call just after `Log::start`.
