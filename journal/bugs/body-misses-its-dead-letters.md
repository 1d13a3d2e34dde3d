# A body did not see its own dead letters

**Found by** an outside test of work queues.

**How it showed.** A body failed a last try, and then found the dead letters empty. After `revive`, reading them was refused.

**The cause.** Only the host made the letter, and only counts and pages allowed for that.

**The fix.** `work_queue/letters.rs` gives one view of the letters, which `len`, `peek`, `pop`, counts and pages all use.

**What it cost.** Such a body reads the jobs whose leases it has ended.

**The tests.** `a_work_queue_behaves_like_a_list_of_jobs`,
`a_deferred_take_finds_the_letter_of_a_job_that_its_body_has_failed`.
