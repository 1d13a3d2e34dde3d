# Python missed threads and callbacks that were plainly given a `tx`

**How it showed.** Each of these bodies committed [without its thread's work](late-thread.md):

- `job = Job(tx)` and then `pool.submit(job.run)`, or a `Thread` whose arguments were in a local list;
- a callback that used `tx`, added to a pool's future or to an asyncio task or future;
- a body that was the first in its program to import `concurrent.futures`.

**Cause.** The search for `tx` enters only objects that nothing else refers to, and the body's own local
variable counted as something else. Callbacks were not searched. Pools were wrapped only as a body began,
and only if their module had been loaded by then.

**Fix.** The search discounts the local variables of the body's running functions (`_locals_of_body`).
`Future.add_done_callback` is wrapped, and the callbacks of asyncio's tasks are searched with the loop's.
So are those of its other futures, which are found [as stored coroutines are](stored-coroutine.md).
Importing `tessel` now loads and wraps the pools.

To read a function's variables has effects before Python 3.13. A body that logged through a `QueueHandler`
as it iterated over `locals()` failed, and `del` no longer freed an object. So the stack is read only if a
quick look at what was handed over finds a `tx`, or over 100 objects.

**What is open.** A callback that is added to an asyncio future which is older than the body, and is not a
task. The method is C code that cannot be wrapped, and only a search of the whole heap would find the future.
Such a search took 25 ms for a million objects, and would be needed in every attempt whose `tx` outlives its body.

**Cost.** That import takes about 1 MB and 8 ms more. Inside a body, to log through a `QueueHandler` takes
28 µs, up from 11.

**Tests.** In `python/tests/test_lending.py`, `test_a_thread_that_was_not_waited_for_applies_nothing`,
`test_what_a_tasks_callback_does_is_part_of_the_attempt`,
`test_what_a_futures_callback_does_is_part_of_the_attempt`,
`test_to_log_through_a_queue_leaves_a_bodys_variables_alone` and
`test_a_pool_that_the_body_itself_imports_is_watched`. The open case is an expected failure there.

**Since then,** [one rule](../python-holders.md) has ended the cases that this entry calls open.
