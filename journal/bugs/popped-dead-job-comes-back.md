# A popped dead job came back

**Found by** an outside test of work queues.

**How it showed.** A body popped the only dead letter and pushed it back. It saw the id free, and the next call saw it taken.

**The cause.** The host skipped a take and a put that cancel out, so the letter kept its record.

**The fix.** That shortcut does not apply to dead letters.

**What it cost.** Such a commit wakes those who wait on the letters.

**The tests.** `a_work_queue_behaves_like_a_list_of_jobs`.
