# A dump that was cut during a collection could not be restored

**Found by** an outside test of the operator's tools.

**How it showed.** A program dropped copied variables, ordered maps and work queues. About 1 dump in 900 succeeded, and was
refused by every restore.

**The cause.** Garbage is deleted in no order, so a cut can have any subset of it. The reader demanded that garbage be whole. The
writer also gave job lines to dead letters whose bag had gone.

**The fix.** The reader works out what the names lead to. Any other variable that refers to a missing one is a remnant, and need
not be whole. A dead job of garbage whose letters have gone is left out, as the writer of 0.4 leaves it out. The writer names no
letters of a bag that has gone.

**What was rejected.** Leaving garbage out of the dump would not help the dumps that release 0.3 has written.

**What it cost.** The first reading keeps the dump's references in memory. If an edit deletes a part of a variable that no name
leads to, it gets a warning and no refusal.

**The tests.** `a_dump_is_restored_whichever_part_of_its_garbage_has_been_deleted` deletes 600 random subsets from samples that
include the dumps of 0.2 and 0.3. `what_a_name_leads_to_must_be_whole` keeps the refusal.

**A later try** deleted 1,500 random subsets from a dump of 0.4 that had every kind, and parts that had been spread anew. All passed `restore --check`.
Forty more were restored on real nodes, backed up, dumped and restored again. Their garbage was then collected, but for armed timers and their targets.
