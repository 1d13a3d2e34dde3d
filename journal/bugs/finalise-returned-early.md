# `tessel upgrade finalise` returned before any node knew

**How it showed.** `scripts/test-upgrade` failed once. `finalise` had succeeded, and `tessel upgrade status` then said that the upgrade was
half finalised. The folders of that run show that the nodes saved the last map within milliseconds of those commands. A backup that began in
that moment would have been written in the old format.

**The cause.** The command returned once the directory had committed the map. But the other commands go by the nodes' copies of the map,
and the nodes take up a new one a little later.

**The fix.** The command waits until every node that answers has saved that map, as it already did for the first of its two steps.
At first a second run skipped that wait, and so succeeded where the first had been interrupted or had run out of time. It now waits too.

**The cost.** It takes one more survey or two. If its time runs out there, it fails, and says that the upgrade is finalised.
That can also happen when there is nothing to finalise, if a node answers but is cut off or cannot save the latest map.

**The test.** `finalising_ends_once_every_node_has_the_last_map`, in `crates/tessel-cli/src/upgrade.rs`, has nodes that are always late.
`a_second_run_also_waits_for_a_node_that_lacks_the_last_map` is beside it.
The check that first showed the bug is unchanged. Real nodes are rarely so late: 120 more upgrades without the fix did not show it.
