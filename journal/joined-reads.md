# Joined reads share a request

**Problem.** A body that started eight reads together sent eight requests. A study of contention found that this, with
[a leak of credits](bugs/joined-reads-leak-credits.md), held such a program to 9,500 calls a second on 8 cores, and its prototype
reached 86,000 to 123,000. The target for `tessel bench joined` was 85,000. **It was missed,** for the reason under "Figures".

## The design

A read that finds an unsent request of its own call adds its asks to that, and the session deals the answers out again
(`worker/src/session/sharing.rs`). Everything above the session still sees one round for each read. So the view admits and confirms
exactly what it did before, and each client gets this with no code of its own.

| question | option | verdict |
| --- | --- | --- |
| Who gets an error? | the read that sent the request, as in the prototype | It fails a read whose own host is up. |
| | every read asks again alone, after anything but answers or if one is dropped | **Chosen.** One rule covers errors, hand-backs, large answers and drops. A failure costs a second request. |
| How long does the first read wait? | it yields once, as in the prototype | In a client of the C ABI, every single read would then pass to another thread. |
| | the link is held while the body is polled | A body that blocks on a read would never send it. |
| | later reads wait for the first one's answer | It adds a round trip, and a blocked read would hold up the rest. |
| | it is left to the link's task, but only if the last call of its kind joined reads, or a round is open | **Chosen.** A single read takes the path that it took before. |

In Rust the link's task runs once the body has yielded, so all the reads share. So they do in a busy client of the C ABI, whose
requests pass through its task. In Python, and in an idle Go, Java or TypeScript client, the task is on another thread, and takes whichever
reads have been started by the time that it wakes. Those may use several requests. Reads that take locks or items never share.

## Figures

These are alternating runs of `tessel bench joined --seconds 2`, with 3 nodes on 8 cores of a busy machine.

| | thousands a second | worker µs | node µs |
| --- | --- | --- | --- |
| before, one run | 6.5 | 101 | 292 |
| one reservation for each call | 18, 23, 23 | 101, 89, 88 | 175, 139, 141 |
| and shared requests | 21, 28, 20 | 89, 66, 84 | 152, 114, 165 |

A second series, with the machine busier still, gave 10, 9 and 6 before, 15, 15 and 14 with one reservation, and 10, 14 and 14 with shared requests. So the rate gained from
sharing is within the noise here. The worker's cost fell in all six pairs, by 4 to 25%.

In a profile, all three event loops were full. The study's program kept its variables on one host, so each commit took one step there. The benchmark spreads
them, so nearly every commit is prepared, logged and decided at all three hosts, two of which it has only read. That is now the limit, and no worker can lift it.
With `--nodes 1`, one reservation gave 30, 11 and 24 thousand a second, and shared requests with [the shorter path](short-path-in-the-worker.md) gave 32, 56 and 43.
