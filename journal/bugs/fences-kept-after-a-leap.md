# A leap of the cluster's time kept fences for a minute

**How it showed.** `an_overloaded_run_under_faults_gives_no_wrong_answer` failed about one time in nine, first with seed
1135212359: a replica kept 2,755 outcomes, where 897 were allowed. Its snapshot showed that they were fences, for the
flood's commits that a fault had cut off. No answer was wrong. [Lost releases](releases-lost-in-a-flood.md)
failed the same check.

**The cause.** A leader that refuses a commit for its age holds the watermark still for twice that age, up to a minute,
so that a rerun on a slow link gets through. It sweeps no fences meanwhile. The age was read from the cluster's time,
which leaps ahead when any one clock does. In the failed runs it had leapt by 90 s, so a commit that was a second or two
old stopped the sweep for the whole minute.

**Two fixes that fell short.** The first counted only the time since the last leap. Repeated leaps then starved a slow commit.
The second listed the leaps that other clocks had caused, and left those out of the age. The test then failed again, with seed
358998678: 5,298 outcomes, where 1,533 were allowed. The guesses were a cut that never ended its pause of forgetting, and the
results of deferred takes. Both were wrong. The snapshot of host 3 had about 4,700 fences, and a watermark that had not moved since
the moment at which its own leader's clock was set a day ahead. No message had brought that leap, so the list lacked it. A leader that
is paused for half a minute did the same.

**The fix.** The leader no longer subtracts what it knows to be false. It adds up the time that it has seen pass, in stretches of
about a second, and a gap between two turns counts for five seconds at most (`HostClock::age`). That also ends the second fix's limits of
128 leaps, and of half a second for the smallest.

**What it cost.** One comparison in each poll. A commit that is slower than the watermark may need one more attempt, just after a
failover or a standstill.

**The tests.** `a_commit_from_before_a_leap_of_the_clock_keeps_no_fences`, `a_commit_from_before_a_standstill_of_the_leader_keeps_no_fences` and
`a_slow_commit_gets_through_though_the_clock_keeps_leaping`, in `host/tests.rs`.
