# A pair took back a member whose disk was full, and then waited for it

**How it showed.** `test_failure_costs.py` failed once: with node 3's disk full and node 3 logged out, a power cut left one host of four waiting for node 3. It was the host whose home had crashed just before.

**The cause.** A leader took a member back as a learner if it had answered, and no report said that its disk was stuck. But a report comes only every 300 ms, and lasts 1.2 s. So none is there when the leader has just
started, or when the member has been paused. A full node can still answer, if the question has no new run or a few bytes are left. The learner then stayed for 25 s, and every restart waited for it.
In the test, such bytes are left only if the node frees a file just after the disk has been filled, which is why it nearly always passed. With 200 kB left on purpose, and taken
before the power cut, six of six real clusters failed in the same way. After the fix none of eight did.

**The fix.** Silence is no proof of health. A node whose disk is stuck sends its report ahead of each answer, and the receiver acts on it at once. When a report lapses, the leader asks again before it takes the member back.

**Wrong guesses.** The first was that the crash had come between the two entries that log a member out. But the leader logs the second before any other entry, and the test commits twice in between.
Sending the report as the question arrived was not enough, since a node's own messages leave after those of its replicas.

**The tests.** Two stories at the end of `lab/sim/tests/dead_nodes/pairs.rs`. The simulator had missed it because its full disks never saved a run.
