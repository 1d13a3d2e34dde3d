# A full queue with a due timer is never reclaimed

**How it showed.** A program filled a bounded queue, set a timer for it, and exited. The queue, its items and
the timer stayed for good (P5).

**The cause.** An armed timer is a root, since it will fire even if nothing refers to it (`Snapshot::counts`
in `reclaim/host.rs`). This one waits for room, which no one can make, and it refers to its target.

**Open.** A fix was considered, and not built. It is not enough that a blocked timer stops being a root: if a
program still holds the queue, the timer must stay and fire later. So the target has to count as referring to
its timers. That needs an index from targets to timers, a way to page through it, and a new cycle suspect when
a timer is armed. `Leader::free` must also stop sparing armed timers. A mistake in any of those would lose a
timer's item.

**The test.** `known_issue_a_full_queue_is_deleted_though_a_timer_is_due_for_it` in
`lab/sim/tests/reclaiming/leaks.rs`.
