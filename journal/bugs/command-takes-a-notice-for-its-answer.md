# A command could take a notice for its answer

**How it showed.** By reading. If a large request took over 100 ms to reach a node, or was open while any host was out of
reach, a backup could fail, and the inspector could take each later answer for that of the next question.

**The cause.** A node sends notices that answer nothing: [pongs while a request is arriving](large-call-on-a-slow-link.md),
`Unreachable` and `Fallbacks`. The library tells them by their lack of an id. But the commands have a connection of their own
(`Line`), which took any frame for its answer.

**The fix.** It skips whatever has no id, except for the welcome and a complaint about a bad frame. Only pongs put off its time limit.

**What it cost.** A command that waits for a host which is out of reach now waits for its time limit, and until the next notice.

**The tests.** `a_notice_is_not_taken_for_the_response` and `notices_do_not_put_off_the_time_limit`, in
`crates/tessel-node/src/probe.rs`.
