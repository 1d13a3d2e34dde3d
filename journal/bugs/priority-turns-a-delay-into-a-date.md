# A new priority turned a delay into a date

**Found by** reading the dumps of random calls, during a check of restores.

**How it showed.** After `set_priority` of a job from `put_later`, its timer's line in a dump had `due_us` and not `delay_us`. In the simulator,
the job came five seconds early once the wall clocks were set ahead.

**The cause.** [A timer keeps its job](new-priority-disarms-a-timer.md) when that gets a priority, so the worker writes the timer's cell back with its running delay.
No library had written such a cell before, and a leader takes it for a date, as format 0.2 took the same bytes (`host/src/participant/timer_clocks.rs`).

**The test.** `known_issue_a_delay_that_is_given_a_priority_still_ignores_the_wall_clock`.
