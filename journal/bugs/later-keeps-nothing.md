# The handle in a Rust `Later` kept nothing after its connection had gone

**Found by** an outside test of the Rust client.

**How it showed.** A function connected, took an order with `take_later`, and returned the `Later`. The order was deleted.

**Cause.** `Worker::deliver` made holds with no anchor, so the session said goodbye with its connection.

**Fix.** Those holds have an anchor, like any handle's. The results of `resolve_with_results` had one already.

**Cost.** A session lingers for as long as such a result is kept.

**Test.** `a_result_keeps_its_variables_after_its_connection_has_closed`.
