# Mistakes that gave a wrong answer and no error

Six short programs got wrong answers from the libraries, with no fault and no error. The commit protocol
was right in each. The rule that was missing is that a library either does what the program plainly
meant, or refuses. The tests are `crates/tessel/tests/library/mistakes.rs`, `python/tests/test_mistakes.py`
and the second half of `python/tests/test_values.py`.

## A forgotten `await`

In asyncio, `source.take(tx, 10)` with no `await` did nothing, while `target.add(tx, 10)` took effect. Stock
went from 1 to 11. Rust did the same, with only a compiler warning.

| option | verdict |
| --- | --- |
| Run each operation when it is called, and finish the rest before the commit | The body would go on past a take that should have retried, and never see its error. |
| Fail when a future is dropped unfinished | That misses a future that is kept, and rejects `try_join!` when a sibling retries. |
| Count operations from call to completion, and check before the commit | Chosen. One rule covers dropped, kept, cancelled and spawned operations. |

The count is in `tessel-core/src/worker/operations.rs`. An `async fn` runs nothing until it is polled, so the
library's operations are now plain functions that return a future. An abandoned branch excuses the
operations that were started during its own polls, and not those of futures joined with it. Two of the
library's own operations dropped siblings through `try_join`, and now wait for them.

A task that has not started has called no operation. In Rust it needs a `Tx` of its own, so each of those
counts as an operation until it is dropped. Python counts for itself, because its branches are told apart
by context variables and not by polls. It also finds the program's own coroutines:

- A dropped one is reported by the function behind the "never awaited" warning, which `tessel.aio` wraps.
  That function is private to CPython. Without it only this case would be missed.
- A task is found by searching the loop's tasks. That takes time in proportion to their number, so it is
  done only if something still refers to the `tx` after the body has returned.

Still not caught: a program's own `async fn` that is never polled in Rust, where the compiler warns, and one
that is stored away unstarted in Python.

## A timeout that did not end a loop

A second read of a key is answered from the attempt's view, so a body that looped on it never returned to the
code that watches the deadline. Now each operation checks the deadline, and ends the attempt in a way that
`catch` cannot undo. Cancellation is a future that only the call can poll, so one operation in 1,024 also
yields. Tokio's own budget would not do: once it is spent, the timer that should cancel the call is pending too.
A sibling: a blocking Rust body that overran its limit still sent its commit, since no one had run the timers.

## A handle that dangled

A handle could escape from an abandoned branch or attempt, in an exception or a closure, and be stored.
Asking each variable's host before the commit would catch every dangling handle. But it costs a round trip,
and makes a commit depend on hosts that it does not otherwise need. The session knows which of its own
variables were never committed, so it refuses those, with no message. A handle that is made from a printed id,
or is stored through another connection, is not checked.

## Values

**Unions.** The first member that could be built won, so `Refund(7, 500)` came back as `Pick(7)`. Storing the
class's name would change the format that Rust reads. The reader now takes the member that fits best, and a
tie is an error. A write through a typed handle is read back first if its type has a union, so that an
unreadable item cannot block a queue. Rust's enums are tagged and never had the fault.

**Unknown fields.** An older dataclass dropped a newer one's fields.

| option | verdict |
| --- | --- |
| Refuse to read such a record | No program could be upgraded one process at a time. |
| Keep the fields on the instance | `dataclasses.replace` loses them. |
| Merge them into whatever is next written to the variable | An unrelated record would inherit them, and one that moves to another variable would lose them. |
| Keep them in a subclass made for the record | Chosen. They follow `replace`, copies, lists and moves. `type(x) is Pick` is false for such a record. |

In Rust, Go and Java only the struct can hold them, so a write that would drop them [is refused](bugs/unknown-fields-dropped.md).

**Keys.** A map hashed a key's bytes, which depend on the order of a dict, a `HashMap` or a struct's fields.
The library now sorts them, for every language. Entries that were stored before are under the old hash, so
a key that sorting changes is looked for in both cells, in the same round.
