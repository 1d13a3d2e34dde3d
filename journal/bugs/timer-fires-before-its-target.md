# A timer that fired before its queue existed dropped its item

**How it showed.** One simulator seed in 8,000 with `--timers` had an item that was scheduled, confirmed as saved, and never delivered.

**The cause.** The queue had just been created by a commit across two hosts. A worker hears that such a commit is saved before its hosts hear the decision,
and until then the queue is only an intent. A timer that came due meanwhile found no target, which was taken for a faulty client's doing, and its item was dropped.
The decision usually takes a round trip, but seconds if the gateway dies. A timer could also be armed for a queue whose commit had not been sent at all, if the
handle had been passed on early.

**The fix.** A firing waits while an undecided transaction would create its target. A commit that arms a timer for a target that neither exists nor is being
created fails with `NotFound`, as a `put` does (`host/participant/firing.rs` and `validate.rs`). The leader's own restart of a delay, after its wall clock
is set back, is not checked. At first it was, and a timer whose queue's creation had been aborted then stayed armed for ever.

**The cost.** A host looks up the target of each timer that is armed. If a handle is used before its commit has ended, and that commit is then aborted, the item
is still dropped, since its queue never existed.

**The tests.** `firing_waits_for_target` and `timers_need_targets` in `lab/sim/tests/reclaiming/timer_targets.rs` show the two rules to be needed.
The other stories there add failovers, collections, a backup, an aborted creation and a dormant target.
