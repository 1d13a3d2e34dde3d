# `expire`, and a key that came and went, woke calls for nothing

**Found by** outside tests of wakeups.

**How it showed.** A call that was parked on an entry's value reran at each `expire`. One that was parked on a map's length reran when a transaction removed a key and inserted it again.

**The cause.** An expiry is stored in its entry's cell, so it changes that cell's version. A map counts the keys that come and go, and counted both steps.

**The fix.** Each replica notes the version after which only an entry's expiry has changed. A leader reports that with the version, and a park says whether its body has seen the
expiry. So a value that is changed and changed back still wakes the call, which reading it again would have missed. An attempt counts only its net change to each cell (`worker/src/turnover.rs`).

**What it cost.** A replica keeps two more numbers in memory for each entry whose expiry has been changed.

**Still open** for `expire` before an upgrade is finalised, and for a deferred take while it stands at its host, which validates its reads by their versions.

**`set_priority` to the same value** was reported with these. It had stopped writing by then, and now has a test.

**The tests.** `a_new_expiry_wakes_only_the_calls_that_have_seen_the_old_one`, `test_a_length_is_not_woken_by_a_key_that_comes_and_goes_in_one_commit`,
`a_job_that_is_given_the_priority_that_it_has_is_not_written`, and the expected failure `known_issue_nor_does_it_wake_others_before_finalising`.

**Since 0.5** no node or client runs in format 0.3, so the cases that needed it are gone. Commit 3eb9b55d last had their tests.
