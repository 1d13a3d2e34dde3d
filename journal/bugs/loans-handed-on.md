# Python missed work that a callback, a consumer or a `ThreadPool`'s job started with `tx`

**How it showed.** A body put `tx` in a `queue.Queue`, whose consumer gave it to a pool. The body committed
[without that job's work](late-thread.md). So it did if a future's callback, or a job of `multiprocessing`'s `ThreadPool`, gave it.

**Cause.** Those threads did not know which attempt they served, so nothing looked at what they started.

**Fix.** Each now notes the attempt (`_Relay` in `_lending.py`), which waits for the threads, jobs and callbacks that they give `tx` to.
A consumer serves the attempt whose item it took last. On Python 3.10, the items of a generator that was given to `starmap_async` were not
searched either, and now they are.

**Cost.** Such work holds up the commit even if it never uses `tx`, and after five seconds the body is refused, as it is for work
that the body starts itself. An example is a consumer that captures its item in a callback of a future which outlives the call.

At first, a consumer that left a `with ThreadPool()` block with jobs unfinished got a correct body refused, as the body itself already did.
A terminated pool never makes their results ready. Now the wait also ends once such a pool's threads have ended.

**What was tried and dropped.** Each of these was built, caught the mistake that it was meant for, and then harmed a correct program.

- **To wait for what those threads put in a queue.** A consumer moved each finished job, with its `tx`, to a queue that was read after
  the commit. The body had waited for the job, and was refused after five seconds. The same can follow from work that such a thread
  starts, so what that work hands on is not watched either.
- **`ThreadPool.imap`.** The attempt waited until the pool had forgotten the map. A body took only the first result of a method
  whose object had `tx`, and which never used it. It took 1.0 s and not 0.1. If it also closed the pool, the other items never ran,
  and it was refused after five seconds. An `imap` cannot be cancelled, so to leave one unfinished is usual.
- **What the jobs of `ThreadPool.map` hand on.** To find `tx`, each call must search its items. A map of 1,000 small lists in a body
  took 0.7 ms and not 0.36, though none had `tx`.
- **`SimpleQueue`.** A subclass with a watched `put` took its place. It has no `task_done`, so the attempt waited until nothing had
  `tx`, and a consumer that kept its items got a correct body refused. Every such queue took 450 ns for an item and not 110. A queue
  of the class that was imported earlier was still missed, and was no longer an instance of `queue.SimpleQueue`.
- **`asyncio.Queue`.** The attempt waited until the item had been taken. That missed a consumer which awaited anything before it used
  `tx`. It refused a body that ended a search with steps left in a queue of its own.
- **A callback of an older asyncio future.** The whole heap was searched for futures. Beside a million objects, a body that only kept
  its `tx` in a service took 66 ms and not under 1, and the event loop stood still meanwhile.
- **A consumer that holds the items of several calls.** It served every open attempt whose item it had taken, and each of those waited
  for the work that had its `tx`. A consumer took eight items and gave each `tx` to a job of 2 s that never used it. All eight calls
  took 2 s, where seven had taken 0.1. A call whose job waited for its commit was refused after five seconds, where it had
  committed. Until the commit, nothing tells such a job from the mistake. Each job was also searched once for each attempt, so 100
  calls whose jobs had no `tx` took 10.6 s of CPU and not 0.15. A single search would avoid that cost, but not the other two.

**Tests.** In `python/tests/test_lending.py`, `test_a_tx_that_a_consumer_a_callback_or_such_a_job_hands_on_applies_nothing` and
`test_those_may_leave_a_finished_job_in_a_queue`. `test_the_jobs_that_a_terminated_pool_has_dropped_are_not_waited_for` and the test
after it cover terminated pools. Each dropped case is an expected failure there, and so is a consumer that holds the items of two calls.

**Since then,** [one rule](../python-holders.md) has ended the cases that this entry calls open.
