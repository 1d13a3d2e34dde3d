# A new priority turned a delay into a date

**Found by** reading the dumps of random calls, during a check of restores.

**How it showed.** After `set_priority` of a job from `put_later`, its timer's line in a dump had `due_us` and not `delay_us`. In the simulator,
the job came five seconds early once the wall clocks were set ahead.

**The cause.** [A timer keeps its job](new-priority-disarms-a-timer.md) when that gets a priority, so the worker writes the timer's cell back with its running delay.
No library had written such a cell before, and a leader took it for a date, as format 0.2 took the same bytes.

**The fix.** A write that has the timer's own running delay leaves that as it is (`host/src/participant/timer_clocks.rs`). So a running delay's end is still always
one that its own host has set. Any other running delay is still taken for a date. No other call writes one back to a timer, and a job's record has always kept its own.

**What it cost.** Nothing. Only the leader works out the cell, and the call needs format 0.4 already.

**The test.** `a_delay_that_is_given_a_priority_still_ignores_the_wall_clock`.
