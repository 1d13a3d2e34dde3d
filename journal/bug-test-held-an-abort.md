# A story held back an abort that it needed

**How it showed.** `a_slow_call_whose_node_dies_before_its_decision_still_wakes_others_in_time`, in `lab/sim/tests/stories/faults.rs`,
failed at seed 2 before it reached the wakeup that it times.

**The cause.** The story held every decision of one node, to catch the last one. That included the abort of an earlier attempt, which was
then held for ever while its gateway still answered pings. No network does that, and no later attempt could read the key.

**The fix.** The story holds only a decision to commit, and asserts that it has held one. Its limit on the wakeup is unchanged.
