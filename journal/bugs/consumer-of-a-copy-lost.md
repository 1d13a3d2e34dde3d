# A consumer of a copied variable was lost

**Found by** an outside test of backups.

**How it showed.** It got `FeedLost` once a lower host had a copy.

**The cause.** It followed the first copy, and a change in that looked like a spread.

**The fix.** It follows the copy beside the root, which never changes.

**The tests.** `a_consumer_of_a_copied_variable_goes_on_once_a_lower_host_has_a_copy`.
