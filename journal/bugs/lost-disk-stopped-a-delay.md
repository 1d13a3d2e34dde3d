# A delay did not count an outage in which a disk was lost

**Found by** an outside test of recovery. A delay of 20 s took 33, in about two runs of five.

**The cause.** A new leader counts an outage by [the least estimate of a majority](../elapsed-time.md#counting-an-outage). A blank replica has none, so a leader that it had elected had too few.

**The fix.** A replica sends its estimate with each answer to a peer that is rejoining. One that has none, or only an older one, takes the least of a majority's. It hears from
them all before it votes, so this needs no further round trip, and a delay is no more easily early than before.

**What it cost.** One small message with each such answer, once the upgrade is finalised.

**Still open** if only one disk is left, as after an override or when a pair loses one. That replica cannot tell an outage from a step of its own wall clock, and one wrong clock
must not make a delay early.

**The tests.** `an_outage_counts_though_a_disk_is_lost_in_it`, and the expected failure `known_issue_an_outage_counts_though_only_one_disk_is_left`.

## The simulator's check

It allowed two seconds, started a lease again after any trouble, and gave up on delays for the whole run once any clocks were wrong. It now allows one second from the moment
at which a leader applied the commit, and adds up a lease's calm periods. A delay is excused only by clocks that were set while it ran and their nodes were stopped, and is early only if those
were most of its own host's (`lab/sim/src/clock_faults.rs`).
