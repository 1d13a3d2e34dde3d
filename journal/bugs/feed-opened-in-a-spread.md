# A feed that was opened during a spread stayed silent

**Found by** an outside test of the feed.

**How it showed.** It gave no change and no `FeedLost`.

**The cause.** It read the parts before the hosts began to record.

**The fix.** It reads them again afterwards.

**The tests.** `a_feed_that_is_opened_across_a_spread_is_refused_and_leaves_no_consumer`.
