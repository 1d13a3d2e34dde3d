# Python crashed after it had dropped a coroutine

**How it showed.** A program that dropped unstarted coroutines while asyncio bodies ran, and collected
often, ended with a segmentation fault.

**Cause.** [The search for coroutines](stored-coroutine.md) makes a weak reference to each one that a
collection ages. The interpreter frees a coroutine by clearing its weak references, and only then running
its finalizer, which warns that it was never awaited. A collection during that warning made a new reference,
which then pointed to freed memory.

**Fix.** Only coroutines that have not started are noted. As the warning begins, the library removes any
note of its coroutine, and erases the coroutine's `__name__` so that no later collection notes it.

**Cost.** None.

**Test.** `test_a_collection_leaves_no_reference_to_a_coroutine_that_is_being_freed`.
