# A timeout around `gather` hid a commit whose actions were running

**Found by.** An outside test of the Python client.

**How it showed.** A call with two slow `after_commit` actions gave a plain `TimeoutError`, every time.

**Cause.** The call ran its other actions before it made its doubt.

**Fix.** The same `Ending` as for [a deferred take](timeout-hides-a-deferred-take.md). The first version gave the id
without keeping the results of deferred takes, which the generated check found.

**Cost.** None.

**Test.** `test_a_gathered_call_that_has_more_actions_to_run_is_in_doubt` in python/tests/test_interruptions.py.
