# `tessel watch` skipped changes

**Found by** an outside test of small installations.

**How it showed.** It printed about half of 200 values.

**The cause.** It parked, and then read the latest value.

**The fix.** It takes the values of a variable, an entry or a field from the feed, and so it pauses while any host is down. For a whole
collection it keeps a copy, of at most 100,000 members at the start. The summary of a work queue or a timer is still read afresh.

**The tests.** `watch_prints_every_value_of_a_variable_and_of_an_entry` and `test_watch_prints_each_change_of_a_whole_collection`.
