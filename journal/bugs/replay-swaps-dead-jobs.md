# A continuous backup swapped one dead job for another

**Found by** an outside test of the feed.

**How it showed.** After `set_priority` on a pushed letter, the restore had that job twice and lacked the newest.

**The cause.** The replay shifted the indexes of letters, and gave every new dead record the last letter.

**The fix.** A replayed item keeps its host's index, and the base's undecided items are moved below it instead. So a record names
its own letter.

**The tests.** `a_pushed_letter_that_is_given_a_priority_is_restored_as_itself`.
