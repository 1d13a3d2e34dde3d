# A paused original answered for its copy

**How it showed.** A node was moved by a copy of its folder while the original was paused. The copy and one peer confirmed a write, and
that peer lost its disk. The original woke and answered the emptied peer, which then elected the third replica. The write was gone.

**The cause.** The peer had shut the original out by its address, and lost that knowledge with its disk. The third replica still had it,
but its answer did not say so, and an answer that had been counted was never taken back.

**The fix.** An answer carries the [runs](two-processes-as-one-node.md) of all the host's replicas. A replica that is still asking
throws away any answer from an earlier run, whichever answer came first (`node/fencing.rs`, rule 3).

That also settles a suspicion about `Addresses::set_map`, which keeps a link to an old address if the earlier map lacked the member. Nothing
that comes over such a link counts any more, and the original is told so when the link is made or its replica speaks.

**The cost.** A replica that is still asking waits again for a peer that has restarted since it answered.

**The tests.** `a_peer_that_lost_its_disk_learns_of_the_replacement_from_the_other` in `lab/sim/tests/twins.rs`. Of 400 seeds with `--twins`, 32 failed
without `AnswersCarryAllRuns`.
