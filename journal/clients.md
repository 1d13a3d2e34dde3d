# Go, Java and TypeScript

Warehouses run on these languages, and could not use Tessel. The worker is too intricate to write again for each:
it has a retry loop, locks, batches, failover, and holds on variables. So each client is a thin layer over the Rust
library. [The ABI](../docs/abi.md) says how that works now. This entry says why.

## The shape of the ABI

| choice | the other way, and why not |
| --- | --- |
| The client runs the body, and Rust never calls back. | A callback would pin a platform thread for each parked call in Go and Java, and cannot await in JavaScript. |
| Six functions carry MessagePack requests. | A function for each operation would make about 60, bound three times, and each new kind of variable would change the ABI. Values are MessagePack anyway. |
| The caller lends every buffer, and a reply that does not fit goes to the completion queue. | To return memory needs a `free` on every path in three languages. |
| Calls, scopes and holds are numbers that are never reused. | With pointers, a `tx` that outlived its body would crash the process. |
| A client asks for a hold on each handle that it decodes. | A hold that came with the reply would leak whenever a reader skipped a field. |
| Each client has an I/O thread in Rust, and a pump in its own language. | The pump could do the I/O, but then a long garbage collection, or a busy event loop, would stop deadlines and failover. |
| Node's pump is its event loop, which watches a socket. | A blocking call would take one of libuv's four threads for each connection, and would keep an idle process alive. |

Python shares the lower layer: the retry loop, the operations, deadlines, holds and the kinds of error. It does not
use the completion queue, because its blocking worker does its own I/O and so needs no second thread.

## Branches and forgotten awaits

An attempt has one list of writes, so nothing may write beside a branch. Python makes other tasks wait their turn, which
needs to know which task is asking. Go cannot know that. So each branch has a scope number, only the innermost scope may act,
and a body that breaks that rule cannot commit. To make the outer scope wait would turn a common slip, a branch that
captures the outer `tx`, into a deadlock. Java's lambdas cannot shadow `tx`, so there a `Tx` belongs to one thread and follows
the innermost branch by itself.

The library sees an operation that is still running when its body returns. It cannot see one that finished without being
awaited, so TypeScript's promises note whether anyone asked for their result. A helper that is not awaited may also be between
two operations, so an attempt ends only after the microtasks have run. The first version let an operation that needed no
round trip settle at once. A test then showed a forgotten helper running to its end ahead of its body's return, unnoticed.

A transaction that is started inside another is refused through `AsyncLocalStorage` in TypeScript and a thread local in Java. Go has
only the context, so it misses one that is started with an outer context.

## Values

We meant to use each language's usual MessagePack package, and none would do as it is.

- `@msgpack/msgpack` either rounds integers above 2^53 or writes those above 2^32 as floats, and cannot write a map whose keys
  are not strings. The TypeScript client has its own codec.
- `msgpack-core` makes every program on Java 24 or later print four lines of warnings about `sun.misc.Unsafe`. The Java client
  has its own codec, and no dependencies.
- Go's `vmihailenco/msgpack` reads and writes the format for us. But its reflection has no limit on depth, so a cycle would be a
  fatal stack overflow, and it does not check that a number fits. The Go client walks values itself.

The writers are short because they need not choose the shortest form: the library encodes each value again, and makes keys canonical.

## Speed

The target is half of the Rust client's transfers a second, from one process with 256 calls in flight. `scripts/bench-clients`
runs the languages in turn. On a machine that ran nothing else, at `114c1e4`, all three meet it:

| | a second: the median, and the range | share of Rust's | cores |
| --- | --- | ---: | ---: |
| Rust, one thread | 78,951 (74,331 to 101,658) | | 0.8 |
| Go | 47,092 (43,949 to 49,628) | 60% | 3.3 |
| Java | 43,108 (38,748 to 44,275) | 55% | 6.2 |
| TypeScript | 47,806 (44,269 to 52,538) | 61% | 2.0 |

They do worse on a busy machine. Under moderate load the shares were 55%, 54% and just under 50%. The next table is from a machine that was busier still.
It has the seven rounds of two seconds in which at least 6 of 24 cores were idle during Rust's run.
A star marks a run in which fewer were. Rust was quickest on one thread.

| thousands a second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | median share of Rust's |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Rust | 86 | 107 | 56 | 59 | 61 | 64 | 52 | |
| Go | 30* | 34* | 32 | 38 | 35 | 34 | 38 | 57% |
| Java | 44 | 44 | 34 | 29 | 34 | 32 | 25 | 50% |
| TypeScript | 58 | 47 | 36 | 26* | 43 | 29 | 22* | 45% |

With no core idle the shares were 25 to 46% in most runs, since each transfer is handed between threads six times and waits for a core each time.

The limit is the library's I/O thread. It spends 18 to 30 µs on a transfer, where the Rust client's one thread spends 11 to 16. Its profile is flat, apart from
about 15% in the allocator. Two quick experiments gained too little to keep:

- A pump that spins for 200 µs before it sleeps saved that thread 2 or 3 µs in one round, and nothing in the next. It cost a core.
- Sending writes through the inbox too, so that an attempt stays in one core's cache, gained Go about 11% and cost TypeScript 12%.
  It would also have delayed a write's error until the commit.

## Fair queueing

Under overload the worker lets kinds of call take turns, and in Rust the kind is the body's type. All of a binding's
bodies have one Rust type, so each client passes a number for its body's code: the code object in Python, the function's
address in Go, the lambda's class in Java, and the source text in TypeScript. In the conformance case, one call joins a
backlog of 3,000. With one kind for all it ran after more than 2,990 of them in every language.

## Jobs that cannot be decoded

A claim that failed on a bad job would be undone, and the job would stay at the front for every worker. Only the client knows
whether a job fits its type, and a decoder that stops in the middle of a reply loses the rest. So the job is a reply of its own inside
the claim's reply. The client decodes it at once, while the attempt holds its handles, and raises any error only when the program
asks for the job.

A spread map has the verbs of a map, so the clients give both one class. A spread array does not, since `at` may read its directory.

## The conformance suite

The cases are data, and each language has a driver that evaluates small expressions. All sequencing, faults and comparison
are in one harness, so a driver is only a table. Cases that have two actors run in all 25 pairs of languages.
