# A node that keeps crashing gets replicas again after a power cut

**Found by.** the test of the table of failures

**How it showed.** On four machines, one node crashed every second, and had been replaced. After a power cut another node froze, and a host waited for it.

**Cause.** Restarts and reports are kept only in memory. After a power cut nobody knows of the crashes, so the node gets its replicas back. It then restarts, and
rightly waits for the frozen one.

**Fix.** None yet. A first answer made the test wait for the second repair. A second reader judged that looser, and the system at fault, so it was undone.
One fix would be for a controller that has run for less than `SHORT_RUN` to treat every absent node as on probation. That changes the course of many seeds, and has not been tried.

**Test.** `test_a_node_that_keeps_crashing_stays_out_after_a_power_cut` is an expected failure. It is not strict, since the node must answer within its one second of life.
