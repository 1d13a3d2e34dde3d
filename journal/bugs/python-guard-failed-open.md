# Python's guard of unknown fields failed open

**Who found it.** An outside test of the clients. All three ways were new in 0.5.

**How it showed.** A pydantic model's unknown fields were dropped with no error: from plain data that an ordered map converted, as in the manual's recipe for converting keys;
in a thread whose write had once been interrupted by a signal; and in a write that an older asyncio task made through `tx.unchecked()`.

**The cause.** The guard kept its state in context variables. A reading inside a `Trial` noted its losses aside, and an ordered map stored the result of such a reading. An interruption could leave the thread inside a trial
for good. A task with no attempt in its context was taken to have leave to drop.

**The fix.** Losses are noted in one function, through which the program gets every value, so there are no trials. The `tx` that is written through runs the guard, and only its own leave counts.
An ordered map stores the converted record with the fields that its type lacks. A merge runs in a context of its own, so no interruption outlasts it.

**What it cost.** See [the comparison](../one-comparison.md#what-it-costs). An ordered map also compares each value that it converts.

**The tests.** In `test_losses.py`, `test_an_ordered_map_keeps_the_fields_of_plain_data_that_it_converts`, `test_no_interruption_of_a_write_turns_the_guard_off` and
`test_a_task_that_is_older_than_the_call_has_no_leave_to_drop`.
