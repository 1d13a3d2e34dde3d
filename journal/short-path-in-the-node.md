# A shorter path in the node

## The problem

With 8 nodes and 2,400 worker processes on 32 cores, the nodes spent 84 to 90 µs on each commit of `dispatch`. The target was 35.
**It was missed:** with the changes below they spend 79 to 82 µs, and the event loop's own code is about a tenth quicker. [The tail](tail.md#the-tail-on-32-cores)
has its own entry.

A profile of `8085630d` with call graphs, on 3 nodes, divided the loop's working time like this:

| | share |
| --- | ---: |
| hosts serving requests, with the prefetch | 23% |
| the gateway | 22% |
| system calls | 16% |
| followers decoding and applying entries | 14% |
| decoding other messages, and the rings | 10% |

Allocation was 9% and finding an array's page 4.5%, both spread over those rows. No other function of Tessel's had 2%.

## Measuring on a busy machine

Two runs of one build differed by half. So each comparison put the builds side by side, as the four nodes of one cluster with `--skew none`,
and counted each loop's samples in its own code. The builds changed places from run to run. Two nodes of one build then agreed within 5%.

## Each change

| change | why | its own gain |
| --- | --- | --- |
| A bitmap says where an array's pages are. Reads and entries allocate less, and idle replicas are not polled. | A search among sparse pages missed the cache at each step, and the prefetch fetched the wrong place. | 10, 5, 3 and 3% of the loop's own time. The parts were not measured apart. |
| Each thread reuses the small block that it freed last. | Mimalloc goes through a whole page before it reuses a block. | 13, 7, 0 and 0%. Stacks of 2,048 blocks did no better than stacks of 64. |
| A round keeps its callers, requests and proposals inline. | They were three allocations. | From 14.6 allocations to under 12 for a commit on one host, and from 24.5 to under 22 on two. Its time was not measured alone. |
| A saturated loop with 128 workers or more turns at most every 400 µs. | Each turn costs packets, a flush and wakeups. | Flat out, 80 to 85 µs a commit became 79 to 82, at the same rate. At 100,000 a second, 1.11 to 1.20 packets a commit became 0.85 to 0.88, and the median rose by up to 1.2 ms. |

The pace was later [raised to 800 µs](tail.md#the-tail-on-32-cores). At 400 µs it made no clear difference to `hot --kind var`.

Polling only the replicas that are awake matters once a node has many hosts. Every mutable access wakes a replica, so no caller can forget to.
`crates/protocols/node/tests/allocations.rs` holds the allocations.

## What failed

- **Huge pages for the heap** took 3 to 18% off the loop's time on the busy machine. On the quiet 32 cores they changed nothing, and they cost memory.
- **Not lingering** saved nothing under load. At 72,000 a second the loops were still 94% busy, because they only took more and smaller turns.

## Wrong guesses

- The busiest host's loop was expected to set the top rate alone. Flat out, all eight loops were within a few points of each other, at about 95%.
- A slab for calls, inline vectors in the wire's types, and forwarding a part's bytes were planned, and were not built. By the profile, the hash maps cost 5%, and
  decoding parts 3% with its allocations.

## What is left

The loop's time is still spread over hundreds of functions that wait for memory. The largest block that could move is the followers' 14%.
Outside the loop, the ringers take about 14 µs a commit and the log's threads 9.
