# A counter far into an array took 140 kB

**How it showed.** One transaction of 400 kB created 6,000 large arrays, and added to the last
counter of each. Every replica then took 830 MiB, and did again after a restart.

**The cause.** An array's pages were sparse, but the two levels above them were not. The list of
chapters had a slot for each chapter up to the last that was written, and each chapter had a slot
for each of its 256 pages.

**The fix.** Both levels are sorted lists of only the entries that exist. An entry is found directly
if none before it is missing, and otherwise by a binary search.

**What it cost.** Reaching a cell follows one more pointer, and in a partly written array it takes
up to two searches. The effect on speed was not measured. Nothing that is stored or sent has
changed.

**The test.** `pages_take_room_for_what_is_written_wherever_that_is`.
