# The demo's test failed on a busy machine

**How it showed.** `the_demo_loses_nothing_across_a_kill_and_cleans_up` failed now and then at a
load of 100, although the demo had lost nothing.

**The cause.** The test was wrong. It lets the demo's checks of speed fail, and requires that the
exit status agree with the checks that are printed. It took a failed check to be a line that begins
with `FAILED`. But a backlog that keeps growing is printed as `BEHIND`, and fails the run too.

**The fix.** The test knows both words. It still requires the kill, the restart, and that every bin
and every job is accounted for. It is stricter in one way: a run that prints `BEHIND` and exits with
success used to pass.

**What it cost.** The old test failed if the demo fell behind and no other check failed, and this one does not. That cannot be
required on a busy machine. Three demos that shared four cores with compilers each fell behind in three runs out of three.

So the simulator now requires it of the protocols. No test notices if only the code outside them, such as a node's sockets or
the benchmark's workers, becomes too slow for the demo's 2,000 calls a second.

**The tests.** The same one, and `the_demos_load_leaves_no_backlog_across_a_kill`, in `lab/sim/tests/overload.rs`. That has the demo's
number of nodes and workers, its rate, a kill and a restart, and allows at most 100 jobs and 100 calls to be waiting at the end of each five seconds. It
fails if hosts accept commits for only 30 ms in every 300.
