# An armed timer keeps a queue that no one can reach

**Found by** an outside test of the core. A `put_later` for a year ahead kept its queue, and 1,000 variables in it, though nothing else could reach them.

**The cause.** An armed timer is a root, and it refers to its target.

**Still open.** We had a target count as referring to all its armed timers, as it does to those that wait for room (`reclaim/src/blocked.rs`), and had a sweep disarm the timers that it deletes.
The queue then went, but we withdrew the change, because two stories failed:

- A timer was deleted, and its item lost, while the commit that creates its target was undecided.
- A dormant timer stayed armed after its deletion, since no write reaches it.

Both could be mended. But a consumer of the feed sees a delivery even to a queue that no one can reach, so timers would have to stay roots while a host has any consumer.

**The expected failure** is `known_issue_a_timer_that_is_not_yet_due_does_not_keep_a_queue_that_no_one_can_reach` in `lab/sim/tests/reclaiming/blocked_timers.rs`.
