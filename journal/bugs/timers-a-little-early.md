# Four timers fired 2 or 3 ms early

The patch that this file describes, and its tests, have been replaced by [the host's own clocks](../elapsed-time.md).

**How it showed.** In two runs under network faults, four timers of 1 s were received 2 or 3 ms less than a
second after their calls began, by the workers' monotonic clock. About 47,000 others were not.

**The cause.** A delay was kept by the wall clock alone. So if that clock stepped ahead by 3 ms, every delay and lease
that was running ended 3 ms early. Those runs did not record the wall clock, so it is not proved that it stepped. But
three readings of the code found no other way. A leader reads the wall clock after every input of a turn, and finds a
timer due only by that reading. A request that is served between two readings can start its delay late, but not early.
And of 26,332 timers on three real nodes, at a load average of over 100 and with no step of the clock, none was early.

**The fix.** A leader notes when each delay that it starts will end by its monotonic clock (`host/timers.rs`). A delay
that is over only by the wall clock waits for that time, if it is at most a second away.

A new leader cannot know when an inherited delay started, but it knows that this was before it took over. So it holds
such a delay back until it has led for the whole delay, or until a second after the due time, whichever comes first. That
needs nothing from the old leader, so it also covers restarts and snapshots.

**The cost.** A leader keeps one more small entry for each running delay. A delay that ends after its machine was
suspended can be up to a second late. So can any delay that is running when its host's leader changes, even if every
clock is right, and a timer that was due up to a second after it may then fire first. No format has changed.

**Open.** A delay still ends early if a clock takes over a second off it. The leader sees the same readings in two
histories, of which one needs the timer to fire and the other needs it to wait. So no rule is right in both.

- *A step of the leader's clock.* A frozen virtual machine that resumes looks the same: its wall clock leaps, and its
  monotonic clock has stood still. The leader believes the wall clock, or a reminder would be late by every suspension.
- *A new leader whose clock is ahead.* After a restart, the start in the timer's cell is all that a leader has, so a clock
  that is an hour ahead looks just like an outage of an hour. A follower that stayed up cannot tell from the log
  either, since it may have been frozen for that hour. Nodes could measure each other's clocks, but that would only correct
  a steady error between nodes that stay up, as NTP does already. It was not built.

To wait in both histories, an inherited delay would have to start again in full. A reminder for tomorrow would then be a
day late after a restart, and would never come on a host whose leader changes daily.

**The tests.** `a_delay_lasts_its_whole_time_though_the_wall_clock_steps_ahead` and
`a_delay_lasts_its_whole_time_though_the_next_leaders_clock_is_ahead` each fail without their half of the fix. The tests
beside them show that a delay is not late after a suspension, not lost if the clock is then set back, and at most a
second late after any number of failovers. Two `known_issue_` tests there, one for each open case, are expected to fail.
