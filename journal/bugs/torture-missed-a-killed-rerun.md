# Torture took a woken body that was killed halfway for a call that never woke

**How it showed.** One run of `tessel torture --overload --seconds 120 --seed 1` reported a wakeup of 2.8 s (P4). The time
ended when the worker was killed. The other consumers of that queue had woken in time, and their bodies had then waited
2 to 4 s for a read, behind a large commit on slow links.

**The cause.** A worker recorded an attempt only as it ended. A body that had been woken, and was still waiting for a read
when its process was killed, left no trace. So the check timed its wakeup up to the kill. That run's record cannot show
whether its call had woken, which is the flaw.

**The fix.** A worker also records that a parked call's body has begun again. The wakeup is timed up to then, and the rest
is timed as any call is (P6), just as if the attempt had ended. No limit has changed, and a call that never wakes still fails.

**The cost.** One more line in a journal for each wakeup.

**The test.** `a_woken_body_that_is_killed_halfway_is_timed_as_a_wakeup_and_then_as_a_call`, in
`lab/torture/src/check/tests/timing.rs`.
