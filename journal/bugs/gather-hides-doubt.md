# A cancelled `gather` hid the doubt of a call in it

**How it showed.** `asyncio.wait_for` ran out on a `gather`, one of whose calls had committed. It
raised a plain `TimeoutError`. Before Python 3.13, a `TaskGroup` whose own body was in doubt also
turned its cancellation into an exception group.

**Cause.** The call's task ends with `Cancelled`, which is an `InDoubt`. But `gather` ends with the
first task's error, before the others have heard, and a `TaskGroup` discards every `CancelledError`.

**Fix.** `_timeouts.py` wraps both. A cancelled `gather` lets the cancellation spread for up to 32
turns of the loop. It then raises the doubts that its tasks have ended with, or are still unwinding
from. A `TaskGroup` does the same for the tasks that it cancelled, or adds the doubts to its exception
group. `InDoubt.ids` lists the ids, and `id` joins them with spaces. `resolve` refuses that, so one
cannot stand for the others.

Two simpler designs fail, since `gather` does not wait for the call: a doubt that is not a
`CancelledError`, and a call that puts off its cancellation until it knows the outcome.

**What no wrapper can do.** A group's error says nothing of the calls that had already succeeded, or
that the cancellation has not reached. `Promise.all`, Go's `errgroup` and Rust's `try_join!` also
give one error for many calls. In TypeScript and Go each call still gives its own code its outcome.
In Rust a dropped call gives none, as the documentation of `atomically` says.

**Cost.** It relies on private parts of asyncio, and was tested on Python 3.10 to 3.13. While a call is
running, or once one has ended in doubt, any cancelled `gather` in the program may end up to 32 turns
later. A task that keeps an old `Cancelled` in a local variable has that doubt reported again, if the
task is still cleaning up when its `gather` ends.

**Tests.** `python/tests/test_cancelling.py`, and `test_a_cancelled_gather_does_not_hide_a_doubt`.
Of 1,200 groups whose timeouts fell around their real commits, none hid an applied one.
