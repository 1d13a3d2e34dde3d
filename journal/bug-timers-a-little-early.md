# Four timers fired 2 or 3 ms early

**How it showed.** In two runs under network faults, four timers of 1 s were received 2 or 3 ms less than a
second after their calls began, by the workers' monotonic clock. About 47,000 others were not.

**The cause.** A delay was kept by the wall clock alone. So if that clock stepped ahead by 3 ms, every delay and lease
that was running ended 3 ms early. Those runs did not record the wall clock, so it is not proved that it stepped. But
three readings of the code found no other way. A leader reads the wall clock after every input of a turn, and finds a
timer due only by that reading. A request that is served between two readings can start its delay late, but not early.
And of 26,332 timers on three real nodes, at a load average of over 100 and with no step of the clock, none was early.

**The fix.** A leader notes when each delay that it starts will end by its monotonic clock (`host/timers.rs`). A delay
that is over only by the wall clock waits for that time, if it is at most a second away.

**The cost.** A leader keeps one more small entry for each running delay. A delay that ends after its machine was
suspended can be up to a second late. No format has changed.

**Open.** Two cases remain.

- *A step that takes over a second off a delay.* A frozen virtual machine that resumes shows the same readings: its wall
  clock leaps, and its monotonic clock has stood still. The timer is overdue in one case and early in the other, so no
  rule is right in both. The leader believes the wall clock, or a reminder would be late by every suspension.
- *A new leader whose wall clock is ahead.* Monotonic clocks cannot be compared between processes. After a restart, the
  start in the timer's cell is all that a leader has, so an outage of 3 ms more looks just like a clock that is 3 ms
  ahead. A follower that stayed up could note when it applied each delay. That was not built, since it would put the same
  index on every replica, and still miss restarts and snapshots.

**The tests.** `a_delay_lasts_its_whole_time_though_the_wall_clock_steps_ahead` fails without the fix. Two tests beside it
show that a delay is not late after a suspension, and not lost if the clock is then set back.
`known_issue_a_delay_lasts_its_whole_time_though_the_next_leaders_clock_is_ahead` is expected to fail.
