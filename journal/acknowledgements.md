# Bare acknowledgements, and QUIC

**The problem.** On a fleet a third of all packets were TCP's bare acknowledgements, and there packets cost the machines more than
the nodes' own work does. Two cures had been tried and removed: [`TCP_QUICKACK`](scale.md#what-was-tried), and
[peeking](cold-start.md#bare-acknowledgements), which was left for a trial on real machines.

All runs here are `dispatch` on loopback, in a network namespace of its own, counted by the kernel. The machine was overloaded by
other work. So the counts can be trusted, CPU times only roughly, and **latency was not settled**.

## TCP

Linux acknowledges at once when a read empties the socket after two small segments, and when a segment comes on a link that has been quiet.
Peeking stops the first. Turning `TCP_QUICKACK` off after a write stops the second, for the answer to that write.

| bare acknowledgements for each segment of data | 16 nodes, 8,000 a second | 60 nodes, 1,000 a second |
| --- | ---: | ---: |
| as it was | 0.27 | 0.46 |
| `TCP_QUICKACK` off at each read and write | 0.27 | 0.38 |
| peeking, for up to two unanswered reads | 0.08 | 0.41 |
| for up to four | 0.05 | |
| **both** (four reads on the left, two on the right) | 0.05 | 0.35 |

**The choice** was both, with two reads, until [0.5 deleted them](#deleted-in-05). A sender's window may be as small as three segments after
a loss, and holding back more could stop it for 40 ms. Retransmissions rose from under 1 in 1,000 segments to between 1 and 6.
Those are probably the sender's probes for an acknowledgement that it finds late.

The earlier trial suspected a longer median. On three nodes it was 1.5 and 1.4 ms without peeking, and 1.8 and 1.2 with it.

On a quiet link most acknowledgements remain, because nothing goes back within 40 ms. A heartbeat's answer is one: the next heartbeat is 50 ms away.

## Deleted in 0.5

Commit 3eb9b55d is the last release to have `crates/tessel-server/src/delayed_acks.rs`, which was 157 lines. It went on the evidence
of this page, and was not timed again:

- It did what it was written for. Busy links sent a third to a fifth as many bare acknowledgements.
- That saved no CPU. In the table below, a commit cost 363 and 362 µs without it and 407 and 344 with it on 8 nodes, and 2,115 against 2,533 on 40.
  Each read became a peek and a later read, and each write was followed by a `setsockopt`.
- It raised retransmissions, here and [on a fleet](tail.md), where every machine resent 39 segments a second.

The wrong guess was that packets were what the machines paid for, so that fewer must be cheaper. Links now read and write as any socket does.

## QUIC

34647bd has links over `quinn-proto`, with one UDP socket a node and one stream a pair, and an acknowledgement for every ninth packet or
after 25 ms. It was removed in 4af625c. All three ran with TLS:

| | TCP as it was | TCP with both | QUIC |
| --- | --- | --- | --- |
| 8 nodes, 4,000 a second, twice: packets a commit | 4.3 and 4.3 | 4.2 and 3.4 | 3.3 and 3.0 |
| node CPU a commit, µs | 363 and 362 | 407 and 344 | 347 and 316 |
| median, ms, with workers short of cores | 27 and 24 | 24 and 36 | 34 and 39 |
| 40 nodes, 1,000 a second: packets a commit | 23.3 | 22.7 | 22.7 |
| node CPU a commit, µs | 2,115 | 2,533 | 3,566 |
| median and worst kind's p99, ms | 1.7 and 13 | 1.7 and 11 | 2.1 and 11 |
| `scripts/overload A`, 4,000 offered for 10 s: commits a second, first and last five | 1,364 and 1,234 | 1,420 and 1,279 | 1,120 and 1,405 |
| its worst second | 1,122 | 1,245 | 418 |

QUIC sent 13 to 20% fewer packets than TCP with both did on busy links. On quiet ones it sent as many and took 40% more CPU, probably because
its timers wake the event loop where TCP's run in the kernel. When the 40 nodes were starved of CPU, and so answered late, it sent 17 and 28% fewer.
Under congestion it committed no more.

**TCP stays.** QUIC's gain is small and comes only on busy links, while a large cluster's links are quiet. It would also lose the reset by which
the kernel tells of a node that has been killed, on which a quick failover rests, and it cannot run without certificates.

The trial made one system call for each datagram, and did not use several streams. It never ran on real machines, where a packet costs far more.
