# A failover reversed two jobs of a strict group

**Found by** the simulator, in seed 6 of `--timers --feed`.

**How it showed.** A job was claimed ahead of one of its group whose commit had an earlier timestamp. A worker can see the same
with two submits in a row, if the nodes restart before the first's hosts have heard its decision.

**The cause.** A job's place is its commit's timestamp. Votes are not logged, so after a failover of any participant, recovery
gives the commit a later timestamp than its caller was told. Jobs that had joined the group meanwhile were then ahead of it.

**A wrong guess** was that some path of a claim missed `awaits_earlier_job`. The claim did wait, and then found the job behind.

**The fix.** A new place in a group is a push, as onto a queue, so no job joins the group while another's commit is undecided.
Reruns lock the group, and its host then decides their commits in one step.

**What it cost.** Submits to one group that also use another host may rerun, and then take two flushes in turn. While one is
undecided because its other host is down, later submits to that group wait. With 40 threads on one group, the rate went from
2,600 a second to 2,300, in one run each. Transactions that submit to busy groups on two hosts go one at a time, and an outside test
found those eleven times slower.

**Still open** for jobs that have no group. The same rule would make every put to a work queue wait for the last. Placing a job by
its own host's vote would put it ahead of commits that its transaction depended on. Votes would have to carry a timestamp that is logged.

**The tests.** `a_group_keeps_its_order_through_a_failover`, and the expected failure
`known_issue_jobs_with_no_group_keep_their_order_through_a_failover`.
