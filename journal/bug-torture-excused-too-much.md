# Torture excused more than the promises do

**How it showed.** By reading. Runs passed with wakeups that P4 does not allow.

**The causes.** Slow links and large commits strike every node, so they were taken for faults that may stop a host, and
every limit started afresh after them. A worker counted as cut off whenever its node was paused, cut off or had one
broken link, though it could reach the others. And lateness was put down to the machine whenever two probing threads
were held up, which Tessel's own load can do.

**The fix.** A limit starts afresh only after a fault of the worker itself, or one that may leave a host without a
majority. Lost messages count as such a fault, since they may cut any node off. A late wakeup is explained only by the
kernel's account of its own worker's waits for a core, in every run. In an overloaded run the probes explain nothing. In
other runs they can still move a slow call or a late eviction to `starved`, which is reported, and is no pass.

**What the stricter check found.** Two full runs, at a load average of 90 to 140, had wakeups of up to 2.7 s. Each that
they listed was of [a worker whose node was cut off](bug-parked-on-a-node-that-is-cut-off.md). Calls also stood still
for over 2 s, most of them behind large commits or slow links. That machine was too busy to tell whose fault that was.

**The cost.** A full run fails more readily on a busy machine. The test suite asserts no verdict on time, as before.

**The tests.** `only_a_fault_that_may_stop_a_host_is_an_outage`,
`only_the_workers_own_wait_for_a_core_explains_a_late_wakeup` and `under_overload_no_stall_explains_a_slow_call`.
