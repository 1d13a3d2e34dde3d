# A leap of the cluster's time kept fences for a minute

**How it showed.** `an_overloaded_run_under_faults_gives_no_wrong_answer` failed about one time in nine, first with seed
1135212359: a replica kept 2,755 outcomes, where 897 were allowed. Its snapshot showed that they were fences, for the
flood's commits that a fault had cut off. No answer was wrong. [Lost releases](releases-lost-in-a-flood.md)
failed the same check.

**The cause.** A leader that refuses a commit for its age holds the watermark still for twice that age, up to a minute,
so that a rerun on a slow link gets through. It sweeps no fences meanwhile. The age was read from the cluster's time,
which leaps ahead when any one clock does. In the failed runs it had leapt by 90 s, so a commit that was a second or two
old stopped the sweep for the whole minute.

**The fix.** A commit's age leaves out the leaps since its birth, and the time before the leader began (`HostClock::age`).
A first fix counted only the time since the last leap. Repeated leaps then starved a slow commit.

**What it cost.** A commit that is slower than the watermark may need one more attempt, just after a failover.
Fences can still last for 65 s if the cluster's time advances in many steps of under half a second, or in over 128 leaps.

**The tests.** `a_commit_from_before_a_leap_of_the_clock_keeps_no_fences` and
`a_slow_commit_gets_through_though_the_clock_keeps_leaping`, in `host/tests.rs`.
