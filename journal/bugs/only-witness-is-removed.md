# An old disk served once its only witness had been removed

**Found by** an outside test of recovery.

**How it showed.** A cluster grew from one machine, whose `--peers` named only b. Later b was removed, and taken off the list, as the manual said. The first machine then came back
cut off, on a copy from before the growth. It served an old value, and confirmed a write that was lost.

**The cause.** `--peers` were checked only until the hosts had left the machine.

**The fix.** Nothing can be done as the old disk starts, since its bytes and its command are those of a cluster that never grew. So the start that drops the last witness is refused
(`tessel-server/src/first_machine.rs`). A folder is marked while the directory is all on its machine, so no other node is affected. The manual now says to list another node in a removed one's place.

**The cost.** Such a node needs `--peers` for good, unless its operator deletes the mark. A list that is changed, and first used with the old disk, is not caught.

Release 0.3 made no marks. So until its upgrade is finalised, a folder counts as marked if all the founders that are left are on its machine.
That includes the last founder of a cluster that began on several machines. The test is `nor_at_its_upgrade_if_the_cluster_grew_under_the_last_release`.

At first such a start was refused only after finalising, so as not to stop the upgrade. Another outside test showed that this was worse: nothing warned while the nodes ran, and the next
power cut left the whole cluster down. Now the node's first start under 0.4 is refused, when an operator is there, only that node is down, and it can still go back.
The refusal writes no mark. Until finalising it does not advise deleting one, since the founders would then count instead.

**The test.** `a_first_machine_does_not_start_once_its_only_witness_is_off_the_list`.

**Since 0.5** no cluster has this shape, since [a cluster is on one machine or on at least three](../founding.md). Commit 3eb9b55d has the code and the tests that this page names.
