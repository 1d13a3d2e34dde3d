# A consumer was opened with other variables

**Found by** an outside test of the feed.

**How it showed.** An idle one was lost, and `examples/stock_table.py` mixed two maps.

**The cause.** Any selection was accepted, though the hosts had dropped the changes that the earlier one did not need.

**The fix.** Opening it with other variables fails at once with `FeedLost`, and leaves it as it was.

**The tests.** `other_variables_and_a_position_that_was_never_given_are_refused_and_lose_nothing`.
