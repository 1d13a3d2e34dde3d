# An override freed a variable under a live worker's handle

**Found by** an outside test of the known issues, on five real nodes. A worker got a handle while one replica of a host was stopped, and the other two then lost their disks.
The variable survived the override, and was deleted within 12 s of losing its last name. The worker could be idle, parked, or committing on that very host.

**The cause.** The worker's only enrolment was in the lost entries. A worker enrols again in a new term only where an attempt gets or stores a reference.

**The fix.** Gateways enrol their workers again, and collections wait for that ([the design](../enrolling-again.md)).

**Two more, found by reading and shown in the simulator.**

- A gateway forgot a closed connection after five minutes in which no host had asked about it, and a host that waits for an operator asks nothing. It now keeps such a connection while one of its hosts is away.
- A collection could take one snapshot before the news and another after the override. The first had no mark, so its variables did not count as older. Such a collection now deletes nothing.

**What it cost.** Garbage from before an override stays on disk until each node has answered or has been removed, and until the upgrade to 0.6 is finalised. Each host asks each gateway once.
Calls do no more work.

**What is left.** If the worker is paused or cut off, and its node has restarted too, then no disk and no memory has a record of it. A cluster with such a worker is byte for byte one without it,
so only [keeping all older variables for ever](../losses-without-a-fix.md#a-worker-that-an-override-has-forgotten) would be safe. `known_issue_a_paused_worker_keeps_its_variable_though_its_node_has_restarted_too` shows it.

**The tests** are in `lab/sim/tests/stories/overridden_holds.rs`. Seeds with `--kinds` had missed it, since each of their workers was enrolled at many hosts. They now have four workers that use one host,
and 62 of 300 seeds fail without `OverridesReenrol`.
