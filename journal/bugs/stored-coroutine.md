# A coroutine that is stored out of sight and never awaited goes unnoticed

**How it showed.** An asyncio body calls a method that takes through `self.tx`, puts the coroutine in a
global list, and never awaits it. The rest of the body commits.

**Cause.** Python runs no code when it makes a coroutine, so the library must search for it. [The
search from the body](forgotten-await.md) skips globals. A second one, through the garbage
collector's young objects, looked only at arguments, and missed a coroutine that had aged.

**Fix.** The second search now follows every object that only unstarted coroutines refer to, which
reference counts show (`holder_of` in `_lending.py`). While a body runs, the unstarted coroutines are
noted before a collection ages them (`Watch` in `_forgotten.py`). One that an
`after_commit` action has is meant to run later, so it counts only if `tx` is its own argument.

A branch that is abandoned may rightly leave coroutines. The collector lists objects oldest first, so
a branch makes a future as it opens, and another if it is abandoned. Only what lies between those
two marks is excused. A coroutine that a task has is counted with that task.

With the collector off, the youngest generation would grow to the whole heap. The library must not collect
it, since a program may need its finalizers to run on one thread. So a search that finds over 10,000 young
objects ages them, with `gc.freeze` and `gc.unfreeze`.

A search may hold the last reference to a coroutine that another thread has dropped. At first that was
counted against the body, which refused about one correct body in a hundred in a stress run. So once the body
has returned, a dropped coroutine counts only if it has `tx`. In Python 3.10 the search also followed a
frame's globals, and failed if another thread ended a coroutine while it was being looked at.

**What is open.** Both cases need a coroutine that the search from the body cannot reach.

- It reaches `tx` only through a shared object. A body that sets `service.tx` and stores
  `service.take()` leaves the same references as a correct one that runs while another task has
  stored `service.flush()`. Only running the coroutine would tell whether it uses `tx`.
- One task stores it while another task's branch is open, and that branch is then abandoned. A
  coroutine does not record which task made it. To excuse none would refuse correct branches. A trial
  made the marks around each step of the branch's own coroutine, and excused only what those steps made. That found the
  mistake. But it refused a correct branch that gathers a helper, which stores a coroutine for the branch to await, and
  that then retries. An older task may do such work for a branch too, and nothing shows on whose behalf a task acts.

**Cost.** There is a search in each attempt whose `tx` outlives its body, and in each collection while a
body runs. It takes about 30 ns for each young object. With the collector off, objects that the program had
frozen are unfrozen.

**Tests.** `test_a_forgotten_method_in_a_global_applies_nothing`, and `python/tests/test_lending.py`,
which has an expected failure for each of the two open cases.

**Since then,** [one rule](../python-holders.md) has ended the cases that this entry calls open.
