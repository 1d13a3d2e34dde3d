# A cold cluster, and a congested one

On 80 machines every late wake came in the first two seconds of load. A node used 0.8 of a core for 3 s while its workers
started, and a machine sent half as many packets again in the first four seconds as later.

To find out why, a scratch build counted messages by kind and by second. It ran 80 or 100 nodes on 4 cores of a busy machine, so only
large differences mean anything. Each figure is of one run unless a range is given.

## The handshakes

The guess was the 1,360 holds that each worker declares. It was TLS: `rcgen` makes keys on P-384 unless told otherwise, `rustls` picks
P-384 for the key exchange whenever it is offered, and `ring` has no quick code for it. A node shakes hands on its event loop.

| a worker's start, with 3 nodes and 900 workers | the node's CPU, ms | the worker's |
| --- | ---: | ---: |
| P-384 for both | 8.5 to 9.7 | 16 to 18 |
| P-256 keys | 4.1 | 9.4 |
| P-384 keys, exchanged by X25519 | 8.6 to 14 | 17 to 23 |
| P-256 keys, exchanged by X25519 (kept) | 2.2 to 2.5 | 5.8 to 6.4 |
| no TLS | 2.2 to 2.4 | 6.2 to 6.6 |

Three hundred times 8 ms is the 0.8 of a core. And links were dialled at their first message, so as the load began each node must have spent about
half a second on 79 more handshakes. Putting X25519 first in the list was not enough, as the answerer ranks P-384 above it. Certificates
that were made before this are as slow as ever.

## What a stall sets off

A leader that had been silent for 50 ms was probed at all three copies every 20 ms, by every gateway. One stalled machine in 80 would draw 12,000
probes a second. At 2,000 commits a second the local cluster sent 85,000 probes a second, and never caught up.

- A silent leader is now probed every 100 ms. That would slow a failover, so a copy that becomes leader answers the last probes again.
- A node dials the homes of the hosts that its workers hold variables on, 8 ms apart. The next trace would have dialled them anyway.

| 80 nodes with the quick curves, 1,500 a second from cold | committed in the first second | p99 in the tenth | late wakes |
| --- | ---: | ---: | ---: |
| neither | 236 | 8.5 s | 30 |
| fewer probes | 295 | 7.5 s | 29 |
| and dialling ahead | 1,182 | 0.28 s | 0 |

With P-384 it had committed under 50 of 2,000 a second. At 2,000 without TLS, which is about all that those cores can do, one run with fewer
probes caught up and one with both did not.

## The hump at each trace

It was not cheap. Every worker's holds were marked, 48 to a millisecond, though a node's workers hold nearly the same. So it was the wake-ups that cost, and
not the marks. Now the holds that the worker before has too are passed over, 32 to a step. With 300 workers a node and 204 holds each, a trace
cost an idle node 123 ms and 1,430 turns, and now 28 ms and 310. A count for each variable would have marked each only once, but would
cost every change of a hold. Each node still sends marks to every host.

## Congestion

A thousand nodes on a few real machines collapsed when the network dropped packets. Here 100 nodes ran at 300 commits a second behind `tc tbf`, with room for
60,000 packets a second where they need 21,000. For 3 s that was cut to 10,000. The stretch is that of 1,000 nodes.

| afterwards, a second | commits | probes | new links |
| --- | ---: | ---: | ---: |
| before | 0 | 50,000 | 3,000 |
| repeated probes rationed, and no other repeats to a host that has long been silent | 2 to 15 | 16,000 | 2,100 |
| and the times of dials and stalls stretched | 18 to 67 | 19,000 | 300 |
| and first probes rationed too, unless they are answered quickly | 200 to 350 | 8,000 | 0 |
| and mirrors asked for help only after a second, while many hosts are silent (kept) | 200 to 420 | 8,500 | 0 to 20 |
| the same with no stretch, as for 100 nodes | 180 to 400 | 8,000 | 120 to 530 |

**So it now keeps working, but does not catch up**: the backlog stayed, with a p99 over 10 s. What fills the network then is every participant's
inquiries about every slow commit. Having one ask first is the next thing to try. With room for only 35,000, a trace's marks alone tipped
it over; that was not run again after the last two changes.

The price is a slower heal. Beyond 100 nodes, a stalled link is noticed and redialled in proportion later: 3 s and 1 s among 1,000. A probe counted
as quick within 40 ms in these runs. On a longer link a node that had been cut off would then have found only 25 hosts a second, too few for P4, so it is now 200 ms. That was not measured under congestion.

## Bare acknowledgements

Linux acknowledges when a read *empties* a socket of a second small segment. So 38c0f4a only peeks at small messages, and takes them out
later, together. It was removed in 0e7818b.

| | bare acknowledgements a second | with peeking | p50, ms | with peeking |
| --- | ---: | ---: | ---: | ---: |
| 8 nodes, 2,000 a second, 4 pairs | 2,500 | 250 | 1.7 to 2.4 | 1.3 to 3.9 |
| 16 nodes, 5,000 a second, 2 pairs | 6,500 to 7,400 | 1,100 | 13 and 25 | 16 and 30 |
| 20 nodes, 1,500 a second, 2 pairs | 4,500 | 2,300 | 3.2 and 3.9 | 4.8 and 5.1 |

That is 9 to 15% fewer packets for each write. But loopback's packets are nearly free, so no CPU was saved, and the median was worse in more pairs than
not. No segment was ever held back by its sender, so that may be noise. It needs a trial on real machines. It has since been [brought back, and deleted again](acknowledgements.md).
