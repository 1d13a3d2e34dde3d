# A consumer stayed after its opening had failed

**Found by** an outside test of the limits.

**How it showed.** `feed` failed with `Full`, and the hosts kept changes for it.

**The cause.** The hosts are told before the consumer's variable is committed.

**The fix.** A failed opening tells them to forget it. `drop_feed` first checks that every host answers.

**The tests.** `a_feed_that_is_opened_across_a_spread_is_refused_and_leaves_no_consumer`.
