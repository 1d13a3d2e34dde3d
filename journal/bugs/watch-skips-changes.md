# `tessel watch` skipped changes

**Found by** an outside test of small installations.

**How it showed.** It printed about half of 200 values.

**The cause.** It parked, and then read the latest value.

**The fix.** It takes the values of a variable, an entry or a field from the feed, and so it pauses while any host is down. For a whole
collection it keeps a copy, of at most 100,000 members at the start.

At first it fell back on parking for anything else, and so printed 90 of a work queue's 200 states in silence. It now refuses, and `--latest` asks for parking.
It also used to go on to the new variable when a path moved, which skipped that one's first changes and could print the old one's last. It now checks the path
before it prints each batch, and stops. Working out a work queue's summary from the feed was rejected, since it would copy the host's counting of jobs.

**The tests.** `watch_prints_a_work_queue_or_a_large_collection_only_with_latest`, `watch_stops_if_it_loses_its_feed_or_its_path_leads_elsewhere`,
`watch_prints_every_value_of_a_variable_and_of_an_entry` and `test_watch_prints_each_change_of_a_whole_collection`.
