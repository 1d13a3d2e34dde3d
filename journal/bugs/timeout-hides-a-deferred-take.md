# A timeout around `gather` hid an applied take

**Found by.** An outside test of the Python client.

**How it showed.** `wait_for(gather(call, other))` raised a plain `TimeoutError` for about a third of 1,000 applied
takes.

**Cause.** A cancelled call first waited a round trip to withdraw its claim, and only then made its doubt. The wrappers
of asyncio looked into the task during that wait, and found nothing.

**Fix.** The commit's id is noted before the wait, in an `Ending` that the wrappers find. A cancelled `gather` also
waits for withdrawals, so a take on an empty queue still gives a plain timeout. To delete the asynchronous withdrawal
would have been simpler, but each cancelled take on a silent host would then block the event loop.

**Cost.** A cancelled `gather` with a parked take ends one round trip later.

**Test.** `test_a_gathered_take_whose_host_is_silent_is_in_doubt`, and the generated
`test_calls_that_are_cut_short_at_random_report_what_they_did`, in python/tests/test_interruptions.py.
