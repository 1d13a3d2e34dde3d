# A forked child hung in its first call

**Found by** an outside test of the Python client.

**How it showed.** While a parent's threads connected and closed, about one child in a hundred never got its connection.

**Cause.** It inherited one of the library's global lists while another thread had that locked.

**Fix.** The lists of sessions, makers and anchors, and the keeper, are each a `PerProcess`. A child leaves its parent's alone.

**Cost.** A system call for the process's id at each use.

**Test.** `test_a_child_can_make_calls_though_it_was_forked_as_other_threads_connected`.
