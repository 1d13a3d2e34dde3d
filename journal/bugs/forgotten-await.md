# A forgotten `await` committed half a transfer

**How it showed.** An asyncio body called a helper without awaiting it. If `tx` reached the helper
through a decorator's `*args`, or through `self.tx`, the rest committed, and 10 units became 15.

**Cause.** A dropped coroutine, or an unfinished task, was counted only if `tx` was one of its own
variables.

**Fix.** Every coroutine that a body drops unstarted now fails the attempt. The garbage collector
may free another body's coroutine at any time, so what it frees counts only if `tx` can be reached
from it. The same search is made from unfinished tasks, and from unstarted coroutines that the
body's closure, arguments or result still hold.

**Cost.** A body that drops any coroutine is refused, even one that has no `tx`. An attempt whose
`tx` outlives its body pays for searches of a few thousand objects.

**Test.** `test_a_forgotten_await_applies_nothing` in `python/tests/test_mistakes.py`. [One case is
open](stored-coroutine.md).
