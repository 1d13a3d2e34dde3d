# A consumer that ran through finalising still went on from a lost history

**Found by.** an outside test of upgrades

**How it showed.** After a lone node's folder was put back, a consumer skipped confirmed commits, and a continuous
backup lacked them.

**Cause.** A reader asked for the cluster's format only once. And a host began its record of given positions only at the
consumer's next read.

**Fix.** A reader asks until the upgrade is finalised, and a host then begins every consumer's record at once.

**Cost.** Before finalising, each poll fetches the map from its node.

**Test.** `a_consumer_from_before_finalising_does_not_go_on_from_a_lost_history`.

**A folder from before finalising** still fooled it, once another consumer had read. Others' positions now count only for a consumer
that has itself read in the term (`another_consumers_reads_do_not_vouch_for_one_that_has_not_read_since_finalising`).
