# The simulator took a body's reading of its own write for a torn read

**How it showed.** Seed 3000828 with `--twins` failed `Consistent`. A superseded leader had shown an old value to a body, whose attempt was then discarded. The
body had also written a variable that was created after that value was replaced, and had read its own write back.

**The cause.** The checker was wrong. It asked for a state in which every variable that the body read exists. But a write asks no host, and to read it back shows
nothing of the state. The same attempt without that read passed.

**The fix.** The check of P2 leaves out each read that gave a body its own latest write, and still checks any dropped commit at that key (`lab/sim/src/check/consistent.rs`).
A first fix let such a variable count as existing. That was less strict, since it also excused reads of other transactions' speculative and dropped writes.

**The cost.** None.

**The tests.** `a_body_may_read_its_own_write_to_a_later_variable_but_nothing_else_of_it` and
`a_speculative_or_dropped_write_to_a_later_variable_is_a_torn_read`, in `lab/sim/tests/checkers.rs`.
