# A parked call is not woken behind a broken link

**How it showed.** Among five nodes, the one link between a worker's node and a host's leader was cut. A
commit to the variable that the worker was parked on never woke it (P4), and `tessel status` listed no
problem. Among three nodes the wake took 7 s.

**The cause.** News goes only over the direct link, and a parked call sends nothing. A gateway probes the
hosts that are parked on only while one of its own replicas has no leader (`gateway/transport/cut_off.rs`). It
then tells its workers to move only after 5 s.

**Open.** No fix was tried. The leader knows within 100 ms that its news is unacknowledged, so it could send
it by way of another node, as collectors do with their requests. The rerun's reads and commit [would need that
route too](bug-unreachable-behind-a-broken-link.md). Moving the worker within a second would need constant
probes, and would set every worker searching whenever a host was down.

**The test.** `known_issue_a_parked_call_wakes_behind_a_broken_link` in `lab/sim/tests/wakeups.rs`. A
simulated worker does not look for a better node, as the library's does. So a fix that moves the worker must
teach the simulator to do so.
