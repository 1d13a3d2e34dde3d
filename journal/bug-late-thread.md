# A body commits without the work of a thread that it did not wait for

**How it showed.** A body gave a take to a thread, added to another counter, and returned. The add
committed. The thread's take came later, and was refused. A goroutine, or a TypeScript task that
first awaits a timer, does the same. Rust's borrows and asyncio's list of tasks prevent it there.

**Cause.** Until the thread's next operation, nothing tells the attempt that it has more to do.

**Fix, in Python.** An attempt does not commit while work that was given its `tx` is unfinished
(`_lending.py`). `Thread.start` and `ThreadPoolExecutor.submit` look for `tx` in the call's arguments
and closure, and in objects that only the call refers to. They skip exceptions and tracebacks. The
event loop's pending callbacks are searched too. The attempt waits for that work. A thread's use of
`tx` then fails the attempt, and a thread that ends without one lets it commit.

At first this refused two correct programs. One starts a long-lived `Thread` that was made before the
body, and has a `tx` attribute. The other gives a full pool a closure that logs `tx.attempt`. Neither
is waited for now. It also missed the timers of uvloop.

To put `tx` in a `queue.Queue` is to give it away too. The attempt waits until nothing refers to the
body's `tx`, or `task_done` has been called for all of the queue's items, or the thread that took the item
is waiting on the empty queue again. It does not wait for an item that its own thread took. Without the
last two rules, a consumer that never calls `task_done` got correct bodies refused, and so did a body's own
queue. [Some other ways](bug-loans-missed.md) of giving `tx` were missed at first.

**Cost.** Those two methods, `Thread.__init__`, `Queue.put` and `Queue.get` are wrapped. A body whose thread,
timer or queue keeps `tx` for five seconds is refused, even if that would never have used it. A consumer
keeps it if it polls with `get_nowait`, leaves its last item in a variable, and does not call `task_done`.

**What is open, and why.** Take a body that stores `tx` in a shared object, and wakes a thread that
can reach that object. After the commit, the thread either takes through `tx` or only writes a log.
The second program is correct, and must commit (`keep_tx` in the conformance suite). Up to the commit
the two have the same references and the same threads. To wait does not help, since the thread may
be waiting for the commit. So no rule can fix that case in any language. A `SimpleQueue`, or gevent's `Queue`, is such an object,
since its methods are C code that cannot be wrapped. `multiprocessing`'s `ThreadPool` uses one. The rule
for `queue.Queue` would be wrong for an `asyncio.Queue`, whose consumer may rightly use `tx` for a body
that awaits it, and then keep `tx` in a variable.

Python can at least see what a thread was *given*. The other runtimes show only whether `tx` is still
reachable, and perhaps whether the body started something. Small programs tried both signs together,
on a heap of a million objects:

| language | sign that work was started | a correct body that shows both signs | a mistake with no such sign | CPU for each check |
| --- | --- | --- | --- | --- |
| Go | a profiler's label | keeps `tx` in a service, and starts its `flush` | `time.AfterFunc` | 2 to 3 ms with 1,000 goroutines, and 21 to 32 ms to collect |
| Java | an inheritable thread local | keeps `tx`, and lazily starts a pool | a pool that is running already | 70 to 160 ms to collect |
| TypeScript | an async hook | uses `tx` in one closure and sets a timer with another, since V8 shares their variables | none was found | 52 to 54 ms to collect |

Each would refuse correct programs, and cost far more than a transaction.

**Tests.** `test_a_thread_that_uses_a_tx_after_its_body_applies_nothing`, and
`python/tests/test_lending.py`. There `test_known_issue_a_tx_that_is_shared_with_a_running_thread_applies_nothing`
is expected to fail, as is `clients/conformance/test_late_work.py` for the other three languages.
