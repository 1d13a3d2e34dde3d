# Enrolments used up a connection's bytes

**How it showed.** A worker was passed handles in pickles, 20,000 at a time, and dropped each batch when it was done.
After 2.1 million of them every request over 2 KiB failed with `Misuse`, though nothing else was open.

**The cause.** A gateway counts the bytes of each connection's open requests, and gives them back when a request is
closed. It counted every large request but a release. An `Enrol` has no response, so it was never closed, and its
bytes were never given back.

**The fix.** Only the four kinds of request that stay open are counted: queries, commits, resolves and parks
(`gateway/sessions/mod.rs`). A new kind of request is now not counted unless it is added to that list.

**The cost.** None.

**The test.** `enrolments_use_up_none_of_a_connections_bytes`, in `gateway/scheduler/admission/tests.rs`.
