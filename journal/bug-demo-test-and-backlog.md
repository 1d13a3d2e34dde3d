# The demo's test failed on a busy machine

**How it showed.** `the_demo_loses_nothing_across_a_kill_and_cleans_up` failed now and then at a
load of 100, although the demo had lost nothing.

**The cause.** The test was wrong. It lets the demo's checks of speed fail, and requires that the
exit status agree with the checks that are printed. It took a failed check to be a line that begins
with `FAILED`. But a backlog that keeps growing is printed as `BEHIND`, and fails the run too.

**The fix.** The test knows both words. It still requires the kill, the restart, and that every bin
and every job is accounted for. It is stricter in one way: a run that prints `BEHIND` and exits with
success used to pass.

**What it cost.** Nothing.

**The test.** The same one.
