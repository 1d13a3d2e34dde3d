# Waiting requests woke each other for ever

**How it showed.** At `79c8e382`, the simulator's `--timers --seed 873` never left one call of `Leader::retry_ready`.
A real node would have hung.

**The cause.** Two queries were stuck behind an undecided transaction: the older at a work queue's head, and the younger at a job.
Each attempt at the older one locked that job ahead for its batch, which wounded the younger, and then gave the lock up because
it was stuck. The wound notified the job, so the younger query took its lock back. Whatever notifies an item notifies its
bag's head, so the older query was attempted again. A firing that waited at the head was suspected first, but it was only carried along.

**The fix.** Nothing had bounded the retries in a turn, and an earlier cycle between two stuck queries had been broken by a rule of
its own. Now a request is retried at most eight times in a turn unless some request is answered meanwhile. After that its key
is notified within 10 ms. So the loop ends whatever an attempt notifies. Not locking ahead for a stuck query would have
ended only this cycle.

**The cost.** Each waiting request has a counter. Requests in such a cycle are attempted eight times every 10 ms until the
transaction is decided. Neither cost was measured.

**The test** is `queries_that_wake_each_other_in_a_cycle_do_not_hang_the_leader`, in `tessel-host`.
