# A change to work queues that was withdrawn

Commit `ff53ebe2`, "Make a work queue behave like a list of jobs", has fixes for most of the bugs in
`python/tests/test_known_issues_of_jobs.py`, with a model test and a journal file for each bug. The next commit
reverts it, because it changes what hosts log and had not had a full run of seeds. Only
[the fix for very long leases](bugs/longest-lease-ends-at-once.md) was kept.

## What its tests showed

The stories passed, as did 2,000 plain seeds and 300 of `--deferred`. Three things failed.

- **One seed.** Seed 6 of `--timers --feed` claimed a job ahead of an earlier one of its strict group. It was one of 450
  seeds with `--timers`, on an earlier base, so it may not replay. The earlier job's commit seems to have been undecided.
  The guess is that some path of a claim in place misses `awaits_earlier_job`. Whether the change caused it is not known.
- **A hang.** The model test reran one body for ever in two of seven runs. That body gave a job back, and claimed it again
  after jobs with lower limits. The host's escrow left out that job's own limit, and so refused each commit. The bug is older
  than the change. The commit has a fix in `job_access.rs` and a test, neither of which has been compiled.
- **Leases as roots.** Keeping an unreachable queue while it has a lease delivered its dead letter. But nine in ten seeds of
  `--timers` then failed the check that nothing unreachable is kept, probably because their leases never end. That fix is
  not in the commit.

## What is left

1. Restore the commit, explain the seed, and run the model with `TESSEL_JOB_SEEDS=500`. It has passed only twelve seeds.
2. Decide whether a lease keeps its queue. If it does, the checker must count that as a root.
3. Log a step of a lease without its job.
4. Keep the id of a job whose lease from release 0.2 runs out, and of a delayed dead letter. Both are in `job_of_timer`.
5. A restore may still reverse two jobs whose commits overlapped.
