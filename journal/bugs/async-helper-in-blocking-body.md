# A blocking body committed without its async helper

**How it showed.** A body of a blocking connection called an `async def` helper that takes from a counter,
directly or as a branch of `or_else`. The helper never ran, and the rest of the body committed.

**Cause.** Only `tessel.aio` looked for [coroutines that a body drops](forgotten-await.md).

**Fix.** A blocking attempt fails with `Misuse` if its body drops an unstarted coroutine that has its `tx`.

**Cost.** Importing `tessel` wraps the function that issues the "never awaited" warning. The warning
still names the program's own line.

**Test.** `test_a_blocking_body_that_calls_an_async_helper_applies_nothing`.
