# Delayed jobs were not listed soonest first

**Found by** an outside test of work queues.

**How it showed.** A page had the jobs with dates, then those with delays, and then those from `put_later`.

**The cause.** It chained the indexes of three clocks and of the timers.

**The fix.** Records and timers are also indexed by their expected times, and a page merges the two. The worker merges in the
delays that its body has yet to start. Converting between the clocks was rejected, since their offset changes between pages.

**What it cost.** One more entry in an index for each delayed job and each armed timer.

**The tests.** `delayed_jobs_of_every_form_are_listed_soonest_first`.
