# A coroutine that is stored out of sight and never awaited goes unnoticed

**How it showed.** An asyncio body calls a method that takes through `self.tx`, puts the coroutine in a
global list, and never awaits it. The rest of the body commits.

**Cause.** Python runs no code when it makes a coroutine, so the library must search for it. [The
search from the body](bug-forgotten-await.md) skips globals. A second one, through the garbage
collector's young objects, looked only at arguments, and missed a coroutine that had aged.

**Fix.** The second search now follows every object that only unstarted coroutines refer to, which
reference counts show (`holder_of` in `_lending.py`). While a body runs, the unstarted coroutines are
noted before a collection ages them (`Watch` in `_forgotten.py`). One that an
`after_commit` action has is meant to run later, so it counts only if `tx` is its own argument.

A branch that is abandoned may rightly leave coroutines. So there is a search as each branch opens,
and another if it is abandoned, and only the coroutines that appeared between the two are excused. One
that a task has is counted with that task. With the collector off, the youngest generation would grow
to the whole heap, so the library collects it whenever it has over 10,000 objects.

**What is open.** Both cases need a coroutine that the search from the body cannot reach.

- It reaches `tx` only through a shared object. A body that sets `service.tx` and stores
  `service.take()` leaves the same references as a correct one that runs while another task has
  stored `service.flush()`. Only running the coroutine would tell whether it uses `tx`.
- One task stores it while another task's branch is open, and that branch is then abandoned. A
  coroutine does not record which task made it. To excuse none would refuse correct branches.

**Cost.** There is a search in each attempt whose `tx` outlives its body, in each collection while a
body runs, and one or two for each branch. An attempt with one abandoned branch took 0.15 ms of CPU, up
from 0.08 ms. With the collector off it took 0.75 ms, and finalizers can run in the library's own
collections.

**Tests.** `test_a_forgotten_method_in_a_global_applies_nothing`, and `python/tests/test_lending.py`,
which has an expected failure for each of the two open cases.
