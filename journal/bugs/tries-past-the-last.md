# Jobs got tries past their last

**Found by** outside tests of work queues and of upgrades.

**How it showed.** A job that was put back on its last try came again after `reschedule`. Putting off a last lease of format
0.2 gave back every try.

**The cause.** `reschedule` dropped the mark that the job was to die. The old lease does not store its number of tries.

**The fix.** The mark is kept. The old job is stored as having one try left, and its next claim works out the number.

**What it cost.** Until that claim, such a job is listed with no tries.

**The tests.** `rescheduling_gives_no_try_past_the_last`, `a_last_try_of_format_0_2_that_is_put_off_comes_again_as_the_last`.
