# A story held back an abort that it needed

**How it showed.** `a_slow_call_whose_node_dies_before_its_decision_still_wakes_others_in_time`, in `lab/sim/tests/stories/faults.rs`,
failed at seed 2 before it reached the wakeup that it times.

**The cause.** The story held every decision of one node, to catch the last one. That included the abort of an earlier attempt, which was
then held for ever while its gateway still answered pings. No network does that, and no later attempt could read the key.

**The fix.** The story holds only a decision to commit, and asserts that it has held one. Its limit on the wakeup is unchanged.

**What it cost.** The old story also needed the call to get past attempts whose aborts never arrived. That has always been a matter of
chance. The call has no second attempt within 2 s in 12 seeds of 100 at `4bc972f`, and in 18 at `e1c91cd`.

**The test.** `a_call_commits_though_the_aborts_of_its_earlier_attempts_are_lost` now covers that. It loses every such abort for 2 s.
The call must rerun meanwhile in half of 16 seeds, and in all of them it must commit, and wake another, within 2 s more. It fails if
hosts do not remind a gateway of a late decision.
