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
queue. [Some other ways](loans-missed.md) of giving `tx` were missed at first.

A thread or a pool's job that was given `tx` may hand it on, and the attempt waits for that work too. It also waits for the
`_async` methods of `multiprocessing`'s `ThreadPool`. It waits for work that those jobs, a callback or a queue's consumer start
with `tx` too. [The other ways that were tried](loans-handed-on.md) harmed correct programs.

That change at first broke three correct programs, and `python/tests/test_lending.py` now has a test for each. A thread that C code
had started got a `RecursionError` if it logged while a `tx` was lent, because `threading.current_thread` makes a `Thread` for it.
A body was refused if it gave `map_async` a generator that read through `tx`, though that runs in the body's own thread. And no
thread could start while a test had replaced `ThreadPool` with a fake. The repair for generators ran any argument of `map_async`
that looked like an iterator, even outside a transaction, so a `MagicMock` could not be its function and was never called as its
callback. Now only the iterable is run (`test_such_a_pool_may_be_given_mocks_though_they_look_like_iterators`).

**Cost.** Those two methods, `Thread.__init__`, `Queue.put`, `Queue.get` and those `_async` methods are wrapped. A body whose thread,
timer or queue keeps `tx` for five seconds is refused, even if that would never have used it. A consumer
keeps it if it polls with `get_nowait`, leaves its last item in a variable, and does not call `task_done`.
So does a job that was given `tx` and is dropped because its `ThreadPool` is terminated, until that pool's running jobs have ended.
A queue keeps it if a thread that the body gave `tx` to puts it there, say in a finished job, and nothing takes that before the commit.
That refusal stays, since without it a body could commit without the work of that queue's consumer.

**Fix, in TypeScript and Java.** These cannot see what work was given `tx`, so they never refuse a body
for leaving work. They only keep its attempt open, for up to 100 ms or a quarter of the call's remaining
time, until that work has ended. A use of `tx` meanwhile fails the attempt. TypeScript waits for the timers
and the file and DNS requests that the body's tasks have made, which an async hook shows (`run.ts`).
Java waits for the platform threads that the body has made, which an inheritable thread local shows
(`NewThreads`). The wait can cause a conflict, so once it has found the work harmless, that call's
reruns do not wait. A longer wait [harmed correct programs](wait-harms-correct-bodies.md).

**Cost.** A correct body that leaves a short timer, a file request or a busy thread commits up to
100 ms later, and keeps any locks meanwhile. In Java an interrupt may come in that time. The hook runs
for every promise in the process: an `await` took 172 ns of CPU and not 111 on Node.js 20, and 127 ns
and not 45 on Node.js 24. It reads three private fields of Node's timers.

**What that misses.** Work that takes longer, or that only a rerun starts. In TypeScript, all work
of a call that has a `signal`, and a task that waits for a socket or for another task's promise: an unsettled promise is no sign, since a
`Promise.race` leaves one too. In Java, a thread that is waiting for another, a pool's existing threads,
and virtual threads, which cannot be
listed. A thread is known by its id, so it is also missed if another is made in the same instant.

**The same wait in Go failed.** Only a profile of all goroutines shows which have the body's label. A
trial took one only if the number of goroutines had risen during the body. In a quiet program that
worked. In a server with 10,000 goroutines, on a busy machine, it took a profile in 302 calls of 2,000,
at 173 ms each. It still missed 92 of 200 mistakes, because other goroutines had ended meanwhile.

**What is open, and why.** Take a body that stores `tx` in a shared object, and wakes a thread that
can reach that object. After the commit, the thread either takes through `tx` or only writes a log.
The second program is correct, and must commit (`keep_tx` in the conformance suite). Up to the commit
the two have the same references and the same threads. To wait does not help, since the thread may
be waiting for the commit. So no rule can fix that case in any language. A `SimpleQueue`, or gevent's `Queue`, is such an object,
since its methods are C code that cannot be wrapped. The rule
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

To refuse on those signs would refuse correct programs, and cost far more than a transaction.

**Why no design can catch it in Go, Java or TypeScript.** Take two programs whose bodies each start a goroutine, thread or
task that captures `tx`, add to a counter, and return. That work waits until the call has returned. In the first program it
then takes through `tx`. In the second it only logs the attempt's number. Until the call returns, the two have done just the
same, so a library must treat them alike, and it cannot wait for work that is waiting for it. If it commits, the first is half
applied. If it refuses, it must refuse every body whose `tx` is still reachable, which is a rule that only counted references
make usable. These three runtimes learn what is reachable only from a full collection, at 21 to 160 ms for each commit in the
table above. Nor would that be exact: Java and JavaScript promise neither that a requested collection runs nor that it clears
a dead reference, and V8's closures keep variables that they never use. So correct bodies would be refused at random. Rust has the
compiler refuse the first program. A later use of `tx` is an error in all five languages.

**The limit is now a promise.** A transaction is the operations that its body has made when it returns, as in Go's `database/sql`.
We had thought that the error made the mistake loud. But `go func() { source.Take(tx, 5) }()` drops it, and such a program turned 10 units
into 15 and exited with 0. So in Go a later operation panics. It does so even if the attempt failed, which keeps the rule to one sentence.
The price is that a body which returns at its goroutines' first error, without waiting for the rest, may now panic at a conflict.
An operation that the native library has accepted before the body returns is still part of the transaction, or fails it.

**Tests.** `test_a_thread_that_uses_a_tx_after_its_body_applies_nothing`, and
`python/tests/test_lending.py`.
`clients/conformance/test_late_work.py` and `late_test.go` test the stated limit in the other three languages. Their
waits are tested by "a helper that is not awaited applies nothing, though it first waits for a timer" in
TypeScript, and by Java's `ThreadsTest`.
