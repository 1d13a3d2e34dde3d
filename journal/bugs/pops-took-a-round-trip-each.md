# Consumers that popped dozens of items held a queue for seconds

**Found by** `tessel torture`, which failed P6 at its dock in nearly every run on a busy machine.

**The cause.** Each pop was a round trip, and a body holds its queue's front from its first pop to its commit. One that pops 32 parcels held it for 34 round trips. On
a busy machine or a slow link that alone is up to 2 s. The line was fair: in the journals, calls ended in the order of their ages.

| option | verdict |
| --- | --- |
| Read a listing, which needs no new message. | A listing waits for every push that has voted, and has no indexes. |
| Let workers ask for a queue's front, as batches do. | Each answer would repeat the items before it, and large items would make no headway. |
| **Ask for the following items beside an ordinary pop.** | Chosen. That ask never waits and reserves nothing, so the scheduler did not change. |

From its third pop on, an attempt asks for sixteen times as many items as it has, up to 64 KiB. They are kept as prefetched answers, so the view and the commit are as they
would have been. It needs format 0.5. Bags do not read ahead, since each item would have to be reserved.

In the simulator, with six such consumers, eighteen pushers and links of 10 ms, the longest call fell from 5.0 s to 1.2 s. [The runs of torture](deferred-takes-wake-late.md#the-runs-after-that) have the real figures.

**Cost.** A body that pops three items may fetch thirty that it does not use. A session's first such body also asks its node for the map.

**The tests.** `consumers_that_pop_dozens_of_items_keep_no_one_waiting_for_long` fails without `PopsReadAhead`, and the story after it mixes runs of pops with faults. Two stories in
`locks.rs` had used pops as slow round trips. They now pop once and then read as many cells, with the same limits.
