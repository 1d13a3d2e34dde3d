# A spread lost the feed's consumers, and still reruns parked calls

**Found by** reading the manual against the promises. After `tessel spread`, a consumer of the collection got `FeedLost`, and each call that was parked on it ran its body again. Once, a feed of everything printed the copy as changes.

**The cause.** A consumer followed the parts that the collection had when it was opened.

**The fix.** A reader finds the parts that were in use at its own position, and finds them again after each switch. If the list has changed since that position, the first change in the feed has its old value.
A feed of one element follows that element's forward.

**The cost.** Opening a feed reads one more cell for each chosen variable or spread collection. A consumer that is behind a spread has the hosts pass over its backlog twice.

**The tests** are `a_consumer_outlasts_spreads_whether_it_is_open_or_not`, which replaces a test that expected `FeedLost`, and `a_feed_that_is_opened_across_a_spread_follows_the_new_parts`. Both are in `crates/tessel/tests/library/respreading.rs`.

**A feed of everything still has the copy.** That feed reports stored variables, and the new parts are such variables. A replay that lacked the copy would lose the collection at the switch, and continuous backups replay this feed.

**Still open: parked calls rerun once.** No fix was tried. A worker could move the park without the body. It would have to read each old key in the new parts, compare the answers, and park there, as it does for ranges.
That is possible for a key, so this is no proof. But it cannot cover every call: a spread changes the order of a map's pages and their cursors, so a body that has read those must rerun.
Only a map's own code knows a key's new part, and a park that was moved wrongly would lose a wakeup, where the rerun does no harm. The expected failure is `known_issue_a_spread_does_not_rerun_a_parked_call`.
