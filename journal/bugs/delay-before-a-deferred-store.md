# A delay did not wake a call that waited to store a result

**Found by** an outside test of commits.

**How it showed.** A body called `add_later`, looked at a `Delay`, and pushed the sum onto a full queue. It stayed parked.

**Cause.** A delay stops the deferring of operations, but not of stores. So the retry came after the body had ended, and set no alarm.

**Fix.** That rule covers every step that may retry.

**Cost.** Such a body runs twice.

**Test.** `a_delay_wakes_a_call_that_waits_to_store_a_result`.
