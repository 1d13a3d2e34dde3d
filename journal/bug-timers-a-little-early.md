# Four timers fired 2 or 3 ms early

**How it showed.** In two runs under network faults, four timers of 1 s were received 2 or 3 ms less than a
second after their calls began, by the workers' monotonic clock. About 47,000 others were not.

**The cause.** A delay is kept by the wall clock. So if that clock steps ahead by 3 ms, every delay that is running ends
3 ms early, as [the guide](../docs/guide.md#timers-and-jobs-that-outlive-their-workers) warns. Those runs did not record
the wall clock, so it is not proved that it stepped. But two readings of the code found no other way. A leader reads the
wall clock after every input of a turn, and finds a timer due only by that reading. A request that is served between two
readings can start its delay late, but not early. And of 26,332 timers on three real nodes, at a load average of over
100 and with no step of the clock, none was early.

**Open.** No fix was tried. A delay must outlast its leader and a restart of every node, and only the wall clock does
that. A leader could also hold the delays that it started itself to its monotonic clock. That would cost a second index
of timers, and would not help after a failover.

**The tests.** `known_issue_a_delay_lasts_its_whole_time_though_the_wall_clock_steps_ahead` steps the clock by 3 ms, and
is expected to fail. `a_delay_lasts_its_whole_time` is the same with no step. The simulator checks that no timer fires
early while the wall clocks are right (`lab/sim/tests/timers.rs`).
