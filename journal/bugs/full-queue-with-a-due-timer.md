# A full queue with a due timer was never reclaimed

**How it showed.** A program filled a bounded queue, set a timer for it, and exited. The queue, its items and
the timer stayed for good (P5).

**The cause.** Every armed timer was a root, since it will fire even if nothing refers to it. This one waited for
room, which no one could make, and it refers to its target.

**The fix.** In a collection's snapshot, a timer is *blocked* if it is due and its target is full or dormant. A blocked
timer is no root. Its target counts as referring to it instead (`reclaim/blocked.rs`). Since the two then form a cycle, a
firing that finds its target full makes the target a cycle suspect. So does a timer that comes due behind such a firing. That
timer is not tried, so at first a queue with two timers, due minutes apart, still stayed for good.

**Why that is safe.** The timer and its target refer to each other, so a collection keeps both or neither. If it keeps
neither, no program can reach the target, or ever will, so none could receive the item. Room can only be made by a commit
that uses the target, and the barrier records that as it does any other. The count and the edge come from one snapshot
and one reading of the clock. An armed timer is still never deleted. Once its target has gone it fires into nothing, and
a later collection deletes it.

**What it cost.** Each replica indexes its armed timers by target too. A firing that finds no room logs a few bytes. A
due timer whose target only a paused worker can reach now goes dormant with that target.

**The tests.** `a_full_queue_is_deleted_though_a_timer_is_due_for_it` in `lab/sim/tests/reclaiming/leaks.rs`, and the
stories in `blocked_timers.rs` beside it, which need the rule `TargetsKeepBlockedTimers`.
