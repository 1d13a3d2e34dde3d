# Four timers fired 2 or 3 ms early

**How it showed.** In two runs under network faults, four timers of 1 s were received 2 or 3 ms less than a
second after their calls began, by the workers' monotonic clock. About 47,000 others were not.

**The cause.** It is not known. A leader starts a delay, and fires a timer, only while it is being polled, and
its driver reads the wall clock just before each poll and after every input of that turn. So a reading of the
code found no way to start a delay by a time from before its request, or to fire by a time that has not come.
The likeliest cause is that the machine's wall clock stepped forward by a few milliseconds, which [the
guide](../docs/guide.md#timers-and-jobs-that-outlive-their-workers) says fires timers early. Those runs did
not record that clock.

**Open.** It has not been reproduced. On three real nodes, at a load average of over 100, none of 26,332
timers of 20 ms was early, and the wall clock never stepped.

**The test.** There is none that fails. The simulator checks that no timer fires early while the wall clocks
are right (`lab/sim/tests/timers.rs`).
