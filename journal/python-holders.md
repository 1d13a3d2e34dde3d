# A Python attempt commits only when nothing holds its `tx`

**The problem.** A body that gave `tx` to a thread or task, and did not wait for it, committed without
that work. Four rounds of fixes each taught the library one more way to hand `tx` on, by wrapping
`Thread`, pools, queues and futures and by searching the collector's young objects. A generator that
passed `tx` along random chains of those still had 241 of 500 mistaken bodies half applied, and 11 of
500 correct ones refused. The wrappers also taxed unrelated code: a `Queue.put` and `get` took 5.1 µs
and not 2.5, or 195 µs with 200 rows inside a body. They vanished silently under gevent, and could undo
a program's `gc.freeze()`.

**The rule.** Work that cannot reach `tx` cannot add to the attempt. The body gets a twin of `tx`, and
the library keeps a weak reference. If the twin is gone as the body returns, the attempt commits. The
same generator then shows no body half applied, and no correct one refused.

| option | result |
| --- | --- |
| wrap more ways of handing on | 241 of 500, after four rounds |
| the rule alone | seven tests commit that drop a coroutine unawaited, since that frees its `tx` |
| the rule, and the hook in `warnings` for such a coroutine | **chosen** |
| that, and no wrappers of `gather` and the timeouts | those show doubts, and 30 nested cases then hid one |
| let a use during the wait join the attempt | not built: the result would depend on timing, and a late task's own error would be lost |

**What does not count as a holder.** Garbage does not, so the slow path runs the collector, youngest
generation first. It does so even if the program has turned the collector off. Otherwise a recursive
inner function would fail its body for ever.

Nor does a traceback, as in a log's record. The prototype cleared finished frames. That emptied the
variables that an error tracker shows, and still refused a body whose exception came from a closure
over `tx`, since a cleared frame keeps its function. So `_is_only_in_tracebacks` instead subtracts the
references that come from tracebacks, as the collector does for cycles, and changes nothing.

An asyncio branch gets a twin of its own, so that an abandoned branch's coroutines may be dropped. That twin
first stopped counting as well. But a branch may store it in a service, and work that was then given the service
was half applied. Nothing shows whose work holds a twin, so it counts. An abandoned task that runs for
over a second now fails the attempt, as it does if it holds the body's own `tx`.

**Wrong guesses.** I listed the tracebacks with iterators that are written in C, so that no other thread
could run while the collector's list existed. But `tee` allocates, a collection then ran a callback,
and another thread's half-built tuple failed with `SystemError`. The extension now makes that list.
The prototype's hook looked only for a `tx` among a dropped coroutine's arguments, and so missed one
that reads a context variable. Any coroutine that an asyncio body drops fails it, as before.

**What it costs.** A harmless holder is refused too, such as `service.tx = tx`, a mock, or an action
that is given `tx`. `tx.unchecked()` is the way out. On a busy machine, an empty call took 12 µs of CPU and
not 17, and 23 and not 29 in asyncio. A blocking call that left `tx` in a cycle took 63 µs and not 10, and one
whose exception a log kept took 364 and not 127. Importing the package takes 5.0 MB and not 6.3.
A cycle that has grown old takes a full collection, after 20 ms. With 20 asyncio tasks that each left `tx` in a cycle,
beside a million other objects, a call took 0.1 ms of CPU in one run and 3.8 ms in another, and had taken 0.6 ms.

**What no design can catch.** Work that holds no `tx` at the commit, and has asked for nothing, leaves
the same trace as a correct body. A generator that is dropped before it runs is one case. Another is a
thread that will look in a shared slot which the body has cleared.
