# A snapshot just after a restore reordered the restored delays

**Found by.** an outside test of the operator's tools

**How it showed.** 20,000 equal delays were set for one queue. In about half of the restores, their items came out up to 1,000 places out
of order. The test took a snapshot ten times a second. Without those, 17 of 17 restores kept the order.

**Cause.** A leader starts restored delays in slices, soonest first, and each runs from its own start. Each had a backlog to itself. So those
that met a cut's pause of commits went to the back of the line, started some tenths of a second after the later ones, and came due behind them.

**A wrong guess** was a change of leader, which can put the clock for delays back. The logs of the restores that failed had one term.

**Fix.** The timers that are only to be put on a clock share one backlog (`host/src/timers.rs`). It waits as a whole while the host is busy.
A work queue's jobs already did so.

**Cost.** A timer that must first be read from the disk holds up the starts of the others for that long.

**Test.** `restored_delays_keep_their_order_though_a_cut_pauses_commits_while_they_start`.

**What it leaves.** A failover among the starts can make the earlier ones late, as it can any delay. A transaction that is using a timer holds up that one's start.
