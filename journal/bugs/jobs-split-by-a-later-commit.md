# One commit's jobs were split by a later commit's

**Found by** an outside test of the promises. Six threads each put ten jobs and took a ticket on another host, with no fault. For one commit in six, a lone consumer got some jobs, then a later commit's, and then the rest.

**The cause.** A plain item stores no place, so its index stood in for one, and ten items took the indexes T to T+9. A commit that was already prepared could get a timestamp in that span.

**A second cause,** found by reading and then by seeds. Two commits that do not conflict can share a timestamp, and their records were then ordered by number alone, so they alternated.

**The fix.** A leader counts each queue's undecided transactions that may place a job (`host/src/jobs/rivals.rs`). Only those can land in a span. Beside one, a part with several writes to the queue
stores its puts as records, with the commit's timestamp and their numbers. For ties, a part's numbers start from the distance between its timestamp and the queue's version, and it leaves the version past its last number.
The leader logs only what 0.5 could, so replicas of both releases agree, and nothing waits for finalising.

| other option, argued | why not |
| --- | --- |
| Every put is a record. | The usual put, alone or on one host, would pay for a record. |
| Items store their places. | It is a new format, so the bug would last until finalising, and every item would grow. |
| A hash of the commit's id breaks ties. | A number has too few spare bits to make that exact. |

**What it cost.** Such puts now take a record's memory and log, as a `submit` does. On the outside test's load, three nodes used 1.95, 0.93 and 2.02 s of CPU before, and 1.68, 1.71 and 1.79 s after.
Those were development builds in turn on a very busy machine, so they rule out only a large cost. A commit on one host, with no rival anywhere on that host, does no more work.

The feed shows a record as `set`, so consumers see the change too. Beside a busy rival, an outside test got a quarter of its one-host puts as `set`. 0.5 did that to about 3% of puts
on several hosts, though its manual said that a job from `put` is always `put`. The manual now tells consumers to handle both.

**The tests** are `no_job_lands_amid_those_of_an_earlier_commit` and `two_commits_with_one_timestamp_keep_their_jobs_together`. Seeds had checked order only within groups of limit one. With `--timers` they now have commits
of several jobs, and a last consumer checks all that is left. Of 150 seeds, 5 fail without `IndexesAreNoPlaces` and 7 without `TiedCommitsStayWhole`. With those commits at the
start of a run, and not at its end, none of 120 failed without the first rule. Failures and reschedules must also have one timestamp.
