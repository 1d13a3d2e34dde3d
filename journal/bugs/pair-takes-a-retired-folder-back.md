# A pair took a retired folder back

**Who found it.** An outside test of disks and replacements.

**How it showed.** C was dead, so A and B were a pair. A was replaced, and a write was confirmed. After a power cut B had an empty folder, and A's old machine
booted first. It rebuilt B, and the write was lost.

**The cause.** Among three, two peers refuse a retired folder, so one may lose its disk. In a pair only the partner does. The partner let a replacement in once the earlier
*process* was proven over, which says nothing of its *folder*.

**The fix.** The vouching is deleted, with its trails and seats. A replacement in a pair waits for the operator's word that the earlier folder will not be started again.
And a survivor that has restarted does not count beside a lost partner, so the story above stops for `--accept-data-loss` even if that word was wrong. [The argument](../admission.md#a-replacement-in-a-pair) has the options.

**A wrong guess.** It seemed enough that the empty folder waits unless its partner is current. But the partner took the blank answer, and so became current. Both now wait.

**The cost.** Beside a dead node with no spare, a rescheduled pod or an emptied disk needs one command.

**The tests.** `a_retired_folder_does_not_rebuild_its_partner_in_a_pair` on real processes, and `the_search_finds_a_retired_folder_that_a_pair_takes_back`.
