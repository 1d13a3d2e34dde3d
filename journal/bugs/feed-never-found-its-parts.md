# A feed with a short timeout never gave anything

**Found by.** an outside test of the clients

**How it showed.** With 5,000 variables, each `next(timeout=0.1)` timed out.

**Cause.** Each call began the search for the variables' parts afresh, with a round trip for each.

**Fix.** The search stays with the feed, and asks about 64 variables at a time.

**Test.** `a_feed_of_many_variables_gets_on_though_each_call_is_dropped`.
