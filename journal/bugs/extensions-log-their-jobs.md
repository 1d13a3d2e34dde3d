# Each step of a lease logged its job again, and a dead job was kept twice

**Found by** outside tests of the core and of full disks.

**How it showed.** One small transaction extended the leases of 150 jobs of 1 MB, and its host committed nothing for 5 to 12 s.
A rerun of it failed with `TooLarge`. Jobs that died on nearly full nodes filled every disk.

**The cause.** A record holds its job's payload, and each step wrote the whole record. A dead job's letter had the payload too.
A rerun read each job in order to lock it.

**The fix.** In format 0.4 a step is logged without the payload, and a death moves the payload to the letter
(`state/src/payloads.rs`). Answers, the feed and backups still have whole records, so older clients need no change. An attempt that has
written a megabyte leaves further steps to the host.

**What it cost.** Each replica copies the payload in memory at each step.
A backup has a dead job twice. At first a restored cluster did too, until an outside test found that it then
no longer fitted on its disks.

**The tests.** `no_step_of_a_lease_logs_or_stores_its_job_again`,
`a_rerun_extends_the_leases_of_more_jobs_than_a_transaction_can_hold`.

**The feed's backlog** held the whole record from before and after each step. No consumer is shown an extension, so the backlog now has that as it was logged, and a replay takes the
payload from its own state. Consumers of 0.3 skip such an entry. The test is `an_extension_of_a_large_job_adds_little_to_the_backlog_and_is_replayed`.

**Still open** for a step that changes the job's state. The feed must give that job, perhaps after its queue has been deleted, so the backlog needs the payload. The expected failure is
`known_issue_a_failure_of_a_large_job_adds_little_to_the_backlog`.
