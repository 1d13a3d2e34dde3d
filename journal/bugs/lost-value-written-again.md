# Writing a lost value again did not reach a running worker

**Found by** an outside test of recovery. An override lost a write to one copy of a copied variable. The operator wrote that value again, and a worker at that host went on committing with the old one.

**The cause.** A write compared its value with one copy, found no change, and raised no stamp. Stamps were also only ever added to, so they stayed unequal.

**The fix.** A write also counts as a change if the stamps differ, and it gives them all the same new stamp. It read them all already, so this costs no message.

**The test** is `a_value_that_one_copy_has_lost_reaches_its_readers_when_it_is_written_again` in `lab/sim/tests/stories/copied.rs`. It makes the loss by a direct write, and fails without `WritesLevelCopies`.
