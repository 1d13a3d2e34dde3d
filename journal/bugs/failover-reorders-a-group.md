# A failover reversed two jobs of a strict group

**Found by** the simulator, in seed 6 of `--timers --feed`.

**How it showed.** A job was claimed ahead of one of its group whose commit had an earlier timestamp. A worker can see the same
with two submits in a row, if the nodes restart before the first's hosts have heard its decision.

**The cause.** A job's place is its commit's timestamp. Votes were not logged, so after a failover of any participant, recovery
gave the commit a later timestamp than its caller was told. Jobs that had joined the group meanwhile were then ahead of it.

**A wrong guess** was that some path of a claim missed `awaits_earlier_job`. The claim did wait, and then found the job behind.

**The fix.** A new place in a group is a push, as onto a queue, so no job joins the group while another's commit is undecided.
Reruns lock the group, and its host then decides their commits in one step.

**What it cost.** Submits to one group that also use another host may rerun, and then take two flushes in turn. While one is
undecided because its other host is down, later submits to that group wait. With 40 threads on one group, the rate went from
2,600 a second to 2,300, in one run each. Transactions that submit to busy groups on two hosts go one at a time, and an outside test
found those eleven times slower.

**Jobs with no group** needed the general rule: a commit has one timestamp. In format 0.4 a vote is cast with its prepare, and logged in the
same entry. A vote that a read barrier has held is logged when it is cast. The yes waits for that record, and a new leader repeats it. The simulator now
fails any commit that is reported with two timestamps.

| option | why not |
| --- | --- |
| Place a job by its own host's vote | It would go ahead of commits that its transaction depended on. |
| Let a new leader vote the reading that was logged with the prepare | A reader that had passed the unvoted intents could then see half of the commit. |
| Give a commit a second number, for places | Every vote, decision, record and receipt would need a new form. |

The story then failed once more, with `put`. A host moved a late plain item to its place only in a queue that already had a tally, and never one
that was a deferred result. It now knows a work queue by its root.

The feed's stamps were logged already. Snapshots and backups follow the leader's placing, and `restore --at` the feed, so none of those changed.

**What that cost.** Each prepare logs two small records more. A read of a count, or a confirmation, now waits for a prepare during its flush, where it used to pass it.
A held vote takes a second flush. No throughput was measured.

**Groups keep their own rule.** It holds before finalising, and [needs no clock](leap-reorders-jobs.md).

**Since 0.5,** only commits that may place a job [log their votes](../order-of-jobs.md). The tests are in `lab/sim/tests/stories/job_order.rs`.
