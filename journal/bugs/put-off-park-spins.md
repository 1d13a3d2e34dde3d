# A park that was put off spun

**How it showed.** It was found by reading the code, beside the [same bug in requests to resolve](put-off-resolve-spins.md). A worker
that has moved repeats its parks at its new node. If that node's map lacked a park's host, the node answered `Again`, and the worker
repeated the park at once. Both were kept busy until the node had a newer map or the worker had moved again.

**The cause.** A worker had no pause after `Again` for a park.

**The fix.** A worker waits 50 ms before it repeats such a park. The park waits for no credit, and a new connection ends its pause.

**The cost.** A call whose park is put off may wake up to 50 ms later, and keeps any locks that it has at that node for as much longer.
That still fits in the second that a wakeup may take when a worker's node dies, which `timing.rs` checks. Other parks are not delayed.
No format changed.

**The tests.** `a_park_that_is_put_off_is_repeated_after_a_pause_and_does_not_wait_for_a_credit` and
`a_new_connection_ends_the_pause_of_a_request_that_is_put_off_and_so_does_its_calls_end`.
