# A worker kept reading a copy that an override had lost

**How it showed.** In an outside test of the core, an override lost a copy that the library had added. The variable was whole, but each call
of a running worker that read it beside that host's variables failed with `NotFound`.

**The cause.** A session kept its list of copies for ever, because no commit removes a copy.

**The fix.** An attempt that finds a copy or its stamp missing has the session forget the list, and runs again (`forget_list_with`).
If the attempt took the list from the root itself, the error stands. The cost is one more attempt, once.

**The test.** `a_worker_stops_using_a_copy_that_an_override_has_lost` in `crates/tessel-cli/tests/processes/overridden_copies.rs`.
