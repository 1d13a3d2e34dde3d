# The untimed check from outside had a time limit

**How it showed.** `lab/checkers/outside --untimed` failed three times in a row on a busy machine, with "no call of parking
succeeded". Alone on two cores it passed, but with as few as 3 such successes, against 379 on six cores.

**The cause.** The check was wrong. It requires some call of each load to succeed, so that no promise holds only because it
was never tried. But every call of `parking` has a timeout of at most 50 ms, in which it must park, be woken by another's
commit and commit itself. On that machine the other's commit alone took about 100 ms.

**The fix.** The same body now also runs with no timeout, once on each of its variables, as the load `patient`. One of those calls
must succeed in every run, and their wakes are checked like the others. The calls of `parking` are unchanged. A timed run still
fails if none of them succeeds, and an untimed one reports that as late, as it does with every other matter of speed.

**What it cost.** An untimed run passes even if no parked call that has a timeout ever succeeds, or if every wakeup takes over 50 ms.
Two other tests catch those defects, though on a cluster with no other load. Only a timed run requires such a success under load.

**The tests.** The same one, which `scripts/test-python` runs. On one core, the old check failed one run of two.

- `a_call_parks_is_woken_and_commits_within_a_timeout_of_50_ms`, in `lab/sim/tests/wakeups.rs`, requires every such call to succeed
  in simulated time. It fails if the gateway puts wakeups off by 60 ms.
- `test_a_call_can_park_be_woken_and_commit_within_a_timeout_of_50_ms`, in `python/tests/test_transactions.py`, requires one to succeed
  on real processes, as the old check did. It fails if the client puts a woken body off by 60 ms, or times out every woken call that has a timeout.
