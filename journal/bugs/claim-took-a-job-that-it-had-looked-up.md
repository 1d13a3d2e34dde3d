# A claim took a job that its transaction had only looked up

**Who found it.** An outside test of [bounded turns](../bounded-turns.md), before they were released.

**How it showed.** A body used a contended variable, looked up a job of priority -10, and then claimed, beside 300 other claimers. It got that job while 58,000 of priority 10 were ready, in seven runs of seven.

**The cause.** Once a turn's allowance was spent, `spare_job` gave a claim any ready job that its transaction had locked. It took the lock for an earlier attempt's reservation, but a rerun locks what it has read too.

**The fix.** The list of spare jobs now has the place of every job that it passed. A transaction's own job counts only if it comes before the first spare one.
A claim that follows its attempt's own writes sees another order, so it no longer makes or uses the shared list.
A second reader found that a job whose priority was lowered in the same turn kept its place in the list, so a spare job must now have the version that was listed.

**The cost.** Such claims search from the front, as in 0.5. So thousands of bodies that each claim several jobs can still make a long turn.

**The test** is `a_claim_does_not_jump_to_a_later_job_that_its_call_has_locked`, in `host/src/tests/spare_jobs.rs`. No seed had found it.
