# An armed timer keeps a queue that no one can reach

**Found by** an outside test of the core. A `put_later` for a year ahead kept its queue, and 1,000 variables in it, though nothing else could reach them.

**The cause.** An armed timer is a root, and it refers to its target.

**Still open.** No fix was tried. A target could count as referring to all its armed timers, as it does to those that wait for room (`reclaim/src/blocked.rs`). But then a timer whose queue only a paused
worker holds would go dormant, and would have to be woken when it is due.

**The expected failure** is `known_issue_a_timer_that_is_not_yet_due_does_not_keep_a_queue_that_no_one_can_reach` in `lab/sim/tests/reclaiming/blocked_timers.rs`.
