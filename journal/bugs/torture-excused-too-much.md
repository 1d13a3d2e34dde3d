# Torture excused more than the promises do

**How it showed.** By reading. Runs passed with wakeups that P4 does not allow.

**The causes.** Slow links and large commits strike every node, so they were taken for faults that may stop a host, and
every limit started afresh after them. A worker counted as cut off whenever its node was paused, cut off or had one
broken link, though it could reach the others. And lateness was put down to the machine whenever two probing threads
were held up, which Tessel's own load can do.

**The fix.** A limit starts afresh only after a fault of the worker itself, or one that may leave a host without a
majority. Lost messages count as such a fault, since they may cut any node off. A late wakeup is explained only by the
kernel's account of its own worker's waits for a core, in every run. In an overloaded run the probes explain nothing. In
other runs they can still move a slow call or a late eviction to `starved`, which is reported, and is not judged.

**One allowance remains.** On slow links, calls stood still for 3.1 to 3.5 s with no election. A commit across hosts is
logged twice, and each 8 MiB takes 1.34 s there, while later commits on that host wait. P6 sets no time, so a call there
may take 2.7 s more than torture's 2 s, but never more than the time that it spent on slow links. A wakeup may not, and the slowest took 583 ms.

**What the stricter check found.** Three full runs, at a load average of 90 to 140, had wakeups of up to 2.7 s. Each that
they listed was of [a worker whose node was cut off](parked-on-a-node-that-is-cut-off.md). Calls also stood still
for up to 4.9 s. That machine was too busy to tell whose fault that was.

**What it catches.** Four bugs were planted in Tessel itself, and runs of 30 s or less on three nodes caught each. They were
wakeups put off for 1.2 s, one taker in 97 held for 2.4 s, a collector that rests for 5 s, and a new leader that collects
nothing for 7 s. One run missed the takers, since it consisted of slow links and outages.

**The cost.** A full run fails more readily on a busy machine. The test suite asserts no verdict on time, as before.

**The tests.** `only_a_fault_that_may_stop_a_host_is_an_outage`,
`slow_links_allow_a_call_only_the_time_that_they_need_for_the_large_transaction`,
`only_the_workers_own_wait_for_a_core_explains_a_late_wakeup` and `under_overload_no_stall_explains_a_slow_call`.

**What is less strict.** In a run that is not overloaded, a late wakeup is now listed as `starved` if its own worker waited that long for a core,
even if the two threads that measure the machine saw no stall. That used to be a violation. A run with only such entries exits with success.
