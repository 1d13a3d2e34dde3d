# A coroutine that is stored out of sight and never awaited goes unnoticed

**How it showed.** An asyncio body calls a method that takes through `self.tx`, puts the coroutine in a
global list, and never awaits it. The rest of the body commits.

**Cause.** Python runs no code when it makes a coroutine, so the library learns of one only when it
is dropped, or by searching. The search starts from the body's closure, arguments and result, skips
globals, and stops after 2,000 objects. It cannot reach a cycle that is already garbage.

**What was tried.** [The bounded search](bug-forgotten-await.md) finds most cases. A second one
looks through the garbage collector's two young generations, wherever their objects are stored. It
finds a coroutine that has `tx` as an argument, unless it has aged or a branch was abandoned. It
cannot count one that only reaches `tx` through an object: that object may be shared with calls that
have yet to start, and a correct body would be refused. Searching the whole heap has the same flaw,
and stops the event loop for a time that grows with the heap.

**Cost.** The second search takes 0.2 to 0.5 ms on average, in each attempt whose `tx` outlives its
body.

**Test.** `test_a_forgotten_coroutine_out_of_sight_applies_nothing` and
`test_known_issue_a_forgotten_method_in_a_global_applies_nothing` in `python/tests/test_attempts.py`.
