# The library: what a round trip costs, and how it fails

**Problem.** Thousands of worker processes share a machine with their nodes, so each system call and
thread handoff in a round trip is paid by everyone. A body may also block its own runtime, and must
keep its turn meanwhile.

**Chosen.** The connection's task runs on the caller's runtime and is the only reader. Any thread may
write, under one lock. The blocking form polls its future outside the runtime, writes from the calling
thread, and enters the runtime only to wait. One thread for the whole process speaks for workers whose
own threads are busy. The socket is registered for input alone, which takes the crate's one `unsafe`
call: Tokio's own streams always ask for both directions.

**Measured** (release build, one node, Unix socket, 5,000 read-then-write transactions, so 10,000 round
trips, on a machine with a load average of 50):

| form | `sendto` | `recvfrom` | `epoll_wait` | private dirty memory |
| --- | --- | --- | --- | --- |
| async, in `block_on` | 10,007 | 10,007 | 20,028 | 868 KiB |
| blocking | 10,005 | 10,005 | 20,146 | 768 KiB |

We expected one `epoll_wait` a round trip. The second has a zero timeout: Tokio polls once more before
it returns to the future given to `block_on`. It does not sleep, so we left it. One process opened
15,000 connections at once in 1.7 s, none failing, at 11 KiB each.

**A body's own errors** are boxed, and recovered by type, as Haskell's exceptions are. A type parameter
for them would have kept functions with different errors from composing without conversions.

**`close` acts only on the last clone.** Closing under another clone's commit would leave that call in
doubt, and `atomically` has no way to say so.

**What failed.** `or_else` first wrapped the core's async `or_else`, and a benchmark with three nested
branches went over the compiler's recursion limit. With the branches boxed, the proof that eight nested
ones are `Send` still did. Stepping the core's branch by hand, in one async layer, compiles eight.

## Names have their own keys

Names began in 4,096 buckets, and whoever waited for one was woken by the rest of its bucket, against P4. Reading the
bucket again inside the library, and parking again unseen, would have hidden the wake but not the conflict, and would
have been a second kind of park. So each host is now born with a map, and `names.rs` only chooses the host.

A map has the same flaw in principle, when two keys have one 64-bit hash: for a waiter among a million other keys, one
chance in 10^13. They are still stored apart. The price is a map's: a freed name keeps a few dozen bytes, and one
transaction can list about 200,000.
