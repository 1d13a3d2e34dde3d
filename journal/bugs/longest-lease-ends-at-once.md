# The longest lease ended at once

**Found by** an outside test of the clients.

**How it showed.** A lease, a delay or a `remember` of 2^63 seconds ended at once.

**The cause.** `Time + Duration` cast 128 bits of microseconds to 64.

**The fix.** It saturates, as the wall clock's sums did. The other casts take measured or bounded spans.

**What it cost.** None.

**The tests.** `test_the_longest_lease_outlasts_a_short_one`.
