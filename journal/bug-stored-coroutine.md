# A coroutine that is stored out of sight and never awaited goes unnoticed

**How it showed.** An asyncio body calls a helper that takes from a counter, puts the coroutine in a
global list, and never awaits it. The rest of the body commits.

**Cause.** Python runs no code when it makes a coroutine, so the library learns of one only when it
is dropped, or by searching. The search starts from the body's closure, arguments and result, skips
globals, and stops after 2,000 objects. It cannot reach a cycle that is already garbage.

**What was tried.** [The bounded search](bug-forgotten-await.md) finds the other cases. Searching
the whole heap would find this one. It was rejected unmeasured, because it would stop the event loop
for a time that grows with the heap, in every attempt whose `tx` outlives its body.

**Cost.** None.

**Test.** `test_known_issue_a_forgotten_coroutine_in_a_global_applies_nothing` in
`python/tests/test_attempts.py`.
