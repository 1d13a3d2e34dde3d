# The wire, and the loop that drives it

At 200,000 transactions a second the cost is system calls, thread handoffs and packets. The figures
below are from one 32-core virtual machine that was also compiling, so they are rough.

## Plain types, encoded by postcard

The first plan was `prost`. It was not measured here; it lost on the shape of the code. Protocol
buffers make every nested message and every `oneof` optional, and have no newtypes, so the core would
need a second set of types and a checked conversion for each. With `serde` the core matches on the very
enums that cross the wire. None of them is recursive, so no input can exhaust the stack.

A commit that read and wrote two array elements is a frame of 115 bytes. It takes 0.2 to 0.26 µs to
encode and 0.32 µs to decode. Encoding through `to_extend` rather than `to_io` was no faster at best.

The price is a format that goes by position. A field cannot be added quietly, so the version is in the
preamble. [Upgrades](upgrades.md) says how two versions now work
together. `tests/decoders.rs` gives each decoder noise and mutated messages, and bounds what it allocates.

## Between nodes: at most once, and maybe never

A reliable channel would need numbers, acknowledgements and a buffer that outlives the connection. The
protocols would still have to repeat themselves, since a leader can die with a message in hand. So the
network promises only what the commit needs: no message arrives twice. A link's buffer dies with it, a
full buffer drops, and the simulator's network can be just as simple.

That frees a link to give up early. TCP doubles its wait after each loss, and takes a second to repeat
a SYN. A link is dropped when a retransmission has gone 300 ms unacknowledged (`TCP_USER_TIMEOUT`), and
dialled afresh every 100 ms. With every packet filtered out for 50, 100, ... 1,500 ms, traffic resumed
this long after the filter was lifted:

| partition | resumed after |
| --- | --- |
| up to 150 ms | 1 to 58 ms, by retransmission |
| 200 to 450 ms | 325 down to 75 ms, waiting for the timeout |
| 500 ms or more | 30 to 90 ms |

It is the peer's kernel that acknowledges, so a busy or paused peer keeps its link until its receive
buffer is full. No heartbeat is needed, and an idle link costs nothing.

## One thread on mio

The core is one state machine, so tasks or threads around it would only add handoffs on the way in and
out. One loop reads what is ready, polls the core once, and writes once to each connection, which
batches more as the load rises with no timer to tune. Workers get a millisecond a turn each way.

Echoing pings for 5,000 Unix-socket workers, without the core, it made 210,000 round trips a second.
The median turn was 1.4 ms and the 99th percentile 2.1 ms. The 5,000 idle connections added 1.2 MiB.

The Unix socket is in Linux's abstract namespace under a random name, and checks the caller's user. A
file in the data folder would meet the 108-byte limit on paths, outlive a crash, and be copied with the
folder. A worker that can reach the name is on the same machine, so no machine ids are compared.

## Founding

A founder holds every node before it sends any a charter. A node founds its copies only if the map
carries its folder's token, so an interrupted founding can be finished, and an emptied member can never
be founded again. The first version of that had a hole: the token's file outlived the copies beside it.
It is now removed before the node first runs. Founding 300 nodes on one disk took 0.9 s.
