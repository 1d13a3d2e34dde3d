# What a worker's move to another node costs

**The problem.** When a node dies, all its workers move at once. On one machine, [others' p99 was then 129 to 183 ms](tempo.md#others-calls-as-a-node-is-killed), against a target of 20.
Among 1,000 nodes, [76 wakeups were late](fleet-of-0.5.md#a-thousand-nodes) at a power loss. Both were put down to the holds that each worker declares again.

## What the traces showed

The runs had 4 nodes and 1,200 workers on 8 cores, at 15,000 a second, with `dispatch --kill-at`. Compilers filled the machine's other cores, which disturbs these too.

- **Holds are not the cause in a small cluster.** A worker has about 70 there, and they did not show in a profile of the kill.
- **Nor is admission, for the most part.** With no admission at all, others' p99 was 97 and 79 ms, against 111 and 99.
- **Nor does a loop block.** In a trace of the scheduler, no loop was off its core for over 10 ms.
- **The workers' CPU doubles for 190 ms,** by about 1.3 ms for each that moves. That includes the calls that it has to catch up on.
- **Each worker dialled several live nodes.** `strace` showed it. A worker dials the lost node first, and again after 12, 25 and 50 ms. Every refusal started a dial to one more node, though the last was still in its head start.
  So the slower the crowd made the first dial, the more dials there were. Each takes a TCP connection, a Unix one and a shared-memory channel.

## What was changed

**Only an address's first failure starts the next dial,** and that address then waits for a head start before it is tried again (`tessel/src/link/dial.rs`).

**Sixteen or more new holds go as bitmaps** (`Request::HoldsInBlocks`), to a node that knows format 0.5. A gateway already kept them so. With 18 holds at each of 1,000 hosts, it makes 1,000 insertions in order, and not 18,000 at random,
from under a tenth of the bytes. The invariant is unchanged: *a connection's gateway has every hold before the connection says who it is, and before any request that could rely on one.* Only the encoding differs.
A unit test checks that both forms name the same variables, ahead of `Attach`. The simulator's workers do not learn their node's format, so no seed sends the new form.

Letting calls go ahead of the holds was not built. A host accepts a connection on the promise that its gateway has them all, so each call would need to know which hosts' holds it relies on.

## What they gain

Except in the row of the bitmaps alone, "after" also has an hour of other changes.

| alternating runs | before | after |
| --- | --- | --- |
| TCP connections accepted as 300 workers move; and refused | 833, 835; 419, 464 | 558, 550; 85, 92 |
| others' p99 in those runs, ms | 207, 236 | 260, 207 |
| the same on a quieter machine | 65, 57 | 61, 55 |
| 600 workers at 25,000 a second, on a swamped machine | 1,478, 537, 2,419 | 316, 667, 467 |
| 250 hosts, so 4,500 holds each, with the bitmaps alone | 93 | 54 |
| the same with both changes, on a swamped machine | 546, 349 | 200, 370 |
| [late wakeups at a power loss among 1,000 nodes](where-the-time-goes-on-many-machines.md#a-thousand-nodes), on different machines | 76 | 3 |

**The target of 20 ms is still missed, and the dials' fall shows no gain in others' p99.** The run on 32 cores at 100,000 was not repeated. What stands in the way is the CPU of 300 processes that wake together, each to run cold code and about 60 system calls.
A worker could skip the TCP connection if its welcome named its fallbacks' Unix sockets, or keep a second channel ready.
