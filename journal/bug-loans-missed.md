# Python missed threads and callbacks that were plainly given a `tx`

**How it showed.** Each of these bodies committed [without its thread's work](bug-late-thread.md):

- `job = Job(tx)` and then `pool.submit(job.run)`, or a `Thread` whose arguments were in a local list;
- a callback that used `tx`, added to a pool's future or to an asyncio task;
- a body that was the first in its program to import `concurrent.futures`.

**Cause.** The search for `tx` enters only objects that nothing else refers to, and the body's own local
variable counted as something else. Callbacks were not searched. Pools were wrapped only as a body began,
and only if their module had been loaded by then.

**Fix.** The search discounts the local variables of the body's running functions (`_locals_of_body`).
`Future.add_done_callback` is wrapped, and the callbacks of asyncio's tasks are searched with the loop's.
Importing `tessel` now loads and wraps the pools.

**Cost.** That import takes about 1 MB and 8 ms more. Inside a body, each wrapped call walks the stack.

**Tests.** In `python/tests/test_lending.py`, `test_a_thread_that_was_not_waited_for_applies_nothing`,
`test_what_a_tasks_callback_does_is_part_of_the_attempt` and
`test_a_pool_that_the_body_itself_imports_is_watched`.
