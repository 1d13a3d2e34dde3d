# What a commit costs a node

A node's work is one event loop, and the busiest node's loop bounds `dispatch`. This page is about the part of it that
is Tessel's own code: the gateway, the hosts, the mirrors and the encoding. [dispatch.md](dispatch.md) has the rest.

## Where the time went

A profile of the busiest of 6 nodes, in a closed loop with 100 workers to a process:

| of the time outside system calls | |
| --- | --- |
| the host's leader | 37% |
| its two mirrors | 23% |
| the gateway | 20% |
| encoding and decoding messages | 13% |

No function had over 6%. But within most of them, one instruction had most of the samples: the first to touch a cell, a
slot of a hash table or a count of references. The loop was waiting for memory, not computing.

## What was changed

The shares are of that same time, before and after. They come from single profiles on a busy machine, where times
varied by half from run to run and shares much less.

| change | why | share |
| --- | --- | --- |
| a page of an array holds only its written cells | the first write to a page filled 128 cells and took a page fault, and under Zipf first writes go on for long | filling and faults 8% → 2 to 4%; 28 → 7 to 11 bytes a bin in a short run |
| the cells of a whole entry, or of a turn's requests, are prefetched | each cell was two or three misses, one after another | with the next, 9% → 5%, the prefetching included |
| pages and trees are shared by `triomphe`'s `Arc` | the standard one locks its count to learn that it is unshared, five times a write, and each lock waits for every earlier store | |
| arrays, bags, queues and tables are found by hash; ids compare as one number | each key was looked up eight times in a tree, with a branch for each field | 6% → 3% |
| a mirror keeps what it decoded on arrival | it decoded each entry again to apply it | 3% → 0 |
| outcomes are packed, and a mirror applies them in one loop | a table that had once grown stayed large, and every use missed the cache | 5% → 3% |
| only busy counts have a history | most counts change once, and are not read again soon | 1% → 0.6% |
| random numbers are copied whole, and short ones without `memcpy` | a session's id took ten steps each way | not told apart |

Sparse pages cost something when an array is full. Writing all of 4 million elements in random order left 38 bytes a
cell, not 28, because the allocator keeps the smaller pages that were outgrown. Their snapshot is 27 MiB, encodes in 0.14 s
and loads in 0.32 s. With half of them written it is as large, since each run of cells needs a key.

## What failed

- **Huge pages** (1d6f9bd). Misses of the TLB should have made them a clear gain. But on this virtual machine the first
  touch of one takes milliseconds, and page faults went from 5% of the time to 24%. With sparse pages there was less to
  touch and still no gain: 5.4 µs a commit with them and 5.1 without, in one run each.

## Wrong guesses

- Raft was thought to send an empty append whenever the commit index moves. It does not: that was switched off already.
- SipHash, the gateway's sweeps and trimming the log are each under 1%.
- The log's thread is nearly all kernel. Both its writes together are a sixth of it, so dropping the seal would gain little.

## What is left

The profile is flat. Allocation is 7%, spread over some thirty places, and decoding 15%. The largest block is still the
mirrors, at 15 to 20%, which could have a thread of their own; but a mirror's state is read for status, snapshots and
elections, and on a machine of four cores another thread costs more than it saves. Below saturation, system calls cost the
loop more than all of this: a write to each peer, and a wake of the log's thread, on every turn.
