# `tessel watch` skipped changes

**Found by** an outside test of small installations.

**How it showed.** It printed about half of 200 values.

**The cause.** It parked, and then read the latest value.

**The fix.** It takes the values of a variable, an entry or a field from the feed, and so it pauses while any host is down. The
summary of a whole collection is still read afresh.

**The tests.** `watch_prints_every_value_of_a_variable_and_of_an_entry`.
