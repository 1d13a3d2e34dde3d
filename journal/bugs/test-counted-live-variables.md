# A test missed a collection because another variable woke

**How it showed.** `a_deserialized_handle_outlasts_its_connection_and_then_lets_go` hung in 3 runs of 23 on a busy machine.

**The cause.** The test was wrong. It dropped a variable, and waited for the count of live variables to fall. But the variable
that it had received was dormant when the count was taken, and woke before the garbage was deleted. So the count never fell.
In a run that hung, the host said that the garbage was gone, and had one live variable and no dormant one, where it had had one of each.

**The fix.** The test asks the host about the garbage by its id, until it is gone. That is stricter, since the count also fell if
the garbage only went dormant, or if another variable did.

**What it cost.** Nothing.

**The test.** The same one, and the others in `crates/tessel/tests/library/deserializing.rs` that use `outlast_garbage`.
