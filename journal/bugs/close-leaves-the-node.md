# Python's `close` returned while its own node still ran

**Found by** an outside test of small installations.

**How it showed.** If another thread was in a call, the next `open` of the folder failed with "in use".

**Cause.** That call had a clone of the connection, and only the last clone stops the node. Go, Java and TypeScript have no node.

**Fix.** `close` gives the cancelled calls a moment to end, and then stops the node in any case.

**Cost.** It takes a second if another thread is still in a body.

**Test.** `test_close_stops_the_programs_node_beside_another_threads_call`.
