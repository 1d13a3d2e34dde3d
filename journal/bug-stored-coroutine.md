# A coroutine that is stored out of sight and never awaited goes unnoticed

**How it showed.** An asyncio body calls a method that takes through `self.tx`, puts the coroutine in a
global list, and never awaits it. The rest of the body commits.

**Cause.** Python runs no code when it makes a coroutine, so the library must search for it. [The
search from the body](bug-forgotten-await.md) skips globals. A second one, through the garbage
collector's young generations, looked only at arguments, and missed a coroutine that had aged.

**Fix.** The second search now follows every object that only unstarted coroutines refer to, which
reference counts show (`holder_of` in `_lending.py`). While a body runs, the unstarted coroutines are
noted before a collection ages them (`Watch` in `_forgotten.py`). One that an
`after_commit` action has is meant to run later, so it counts only if `tx` is its own argument.

**What is open.** All three cases need a coroutine that the search from the body cannot reach.

- It reaches `tx` only through a shared object. A body that sets `service.tx` and stores
  `service.take()` leaves the same references as a correct one that runs while another task has
  stored `service.flush()`. Only running the coroutine would tell whether it uses `tx`.
- The body has abandoned a branch, which may rightly leave coroutines. To tell which are the branch's
  would take two searches for each `or_else`, and each search costs more than most transactions do.
- The garbage collector is off. The young generation is then the whole heap.

**Cost.** A search takes 0.2 to 0.5 ms. There is one in each attempt whose `tx` outlives its body, and
now one in each collection of an older generation while a body runs.

**Tests.** `test_a_forgotten_method_in_a_global_applies_nothing`, and `python/tests/test_lending.py`,
which has an expected failure for each of the three open cases.
