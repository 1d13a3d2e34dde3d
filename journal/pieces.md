# Large messages, and logs that stop

The figures are from one machine with a load average of 130 to 280 on 32 cores, so they show what works and not how fast.

## A host that stopped for good

**The problem.** Workers that each committed 7 MB across two hosts stopped one of those hosts within 12 seconds. The decisions for
five prepares arrived together, their writes made one log entry of 35 MB, and a frame holds 32 MiB. The leader dropped
the append each time it sent it. On links of 50 Mbit/s a single 7 MB commit never ended, because heartbeats waited behind it.

| option | why not, or why |
| --- | --- |
| Answer `Busy` to more kinds of request when the entry is large | It is a margin that each new kind of mutation can break. It frees no host that is stuck, and does not help heartbeats. |
| Split appends inside the replica | Commits and answers on the same link would still delay heartbeats. |
| A second connection for large messages | It doubles the dialling and its failure cases, and both connections share a router's queue. |
| **Cut every large message on a link into pieces** | One rule covers entries, snapshots, commits and answers, and replaces the queue that only answers had. |

A batch of mutations also closes at 1 MiB, between two transactions. That limits how long one entry holds the event loop, but
nothing depends on it: the 35 MB entry on a folder written by `c7ac247` was replicated on the first start, and the host then
committed, restarted and was backed up.

**How much may be in flight.** `TCP_NOTSENT_LOWAT` limits only what waits in the sender's kernel. It does nothing about the buffers of a
proxy or a router, so the receiving node acknowledges pieces itself. A fixed window cannot suit every link: 128 KiB allows only 10 Mbit/s over
a round trip of 100 ms, and 2 MiB delays a heartbeat by 335 ms at 50 Mbit/s. So the window is what was acknowledged in the last
round trip plus 50 ms, and at least 128 KiB. By that floor, heartbeats would be too late below about 5 Mbit/s.

| link | a 7 MB commit | the link's own time | elections |
| --- | --- | --- | --- |
| 50 Mbit/s, before | never ended | 1.12 s | 149 in a minute |
| 50 Mbit/s | 1.36 s | 1.12 s | 0 |
| 10 Mbit/s | 6.34 s | 5.6 s | 0 |

Small commits on the same host wait for the large one, since a log is in order. Those on another host took at most 40 ms.

**What overtaking breaks.** Three parts of the protocol had relied on a link's order.

- A small append that passes a large one is rejected, so one host's appends keep their order.
- An inquiry that passes a large commit fences it out, so at first a node's requests kept their order too.
- The `raft` crate takes the answer to a heartbeat to mean that earlier appends were lost, and sends more every 50 ms. The leader
  now sends an empty append instead, which waits behind the others and finds out. This costs one more round trip after a real loss.

**What the new fault found.** With links slowed to 50 Mbit/s, `tessel torture` had a transaction of 8 MiB that never ended, for two reasons.
It traces for garbage every 250 ms, and a host refuses references from a commit that began before its last trace, so every
attempt arrived too late. A node now holds a trace back until its large commits have their votes. And a participant that has a small prepare
starts recovery after 200 ms, which fences out the large prepare that is still on its way to another. Only reruns
got such a transaction through, as their leases grew: one had made 10 attempts after 12 s. Since
[recovery waits for the failure detector](overload.md), a commit whose gateway is alive is left to arrive.

**What the order of requests costs.** In one seed of 300 with `--large` (seed 96, at 200 Mbit/s), a wakeup came 217 ms late, because the
request for a watch waited behind several large commits. A gateway no longer inquires on a timer, so requests need no order, and small ones now pass.

## Noticing a log that has stopped

A stuck host had a leader and answered heartbeats, so `status` called it healthy. Each replica now watches the result and not the
causes: it is stalled when it knows of an entry that it has not applied, and has applied none for 5 seconds. A leader tells a
follower that is behind, since no entry may be reaching it. One entry that needs over 5 seconds on its link is reported too.

## A log that one replica pinned

A node's replicas share a log, whose oldest segment goes once a snapshot covers its entries. A restarted replica that waits for a
dead peer cannot tell which of its entries are committed, so it can save no snapshot, and the log grew for as long as it waited.

Dropping segments from the middle would need gaps in the numbers of batches, which is how damage is noticed, and could drop the record
that voids an older entry. So a stalled replica writes its entries again, as one `Record::Rewrite`. The log's limit grows by twice
their size, so rewriting never costs more than what else is logged. While 1,000 MB was written, the waiting node's folder stayed at
82 to 90 MiB, like the others. The rewrite is one batch, so a replica with a very long tail delays its node's other flushes meanwhile.

The new record makes the disk format version 4. Version 3 is still read.

## A snapshot transfer that never ended

A leader kept at most 256 MiB of log for a follower. If more was logged while a snapshot travelled, the follower needed another, and
so on. A test with small sizes showed it. No fixed allowance is enough, and no limit at all would let one slow follower exhaust
the leader's memory. A follower can catch up only if its link and disk are faster than the log grows, and then less than the
snapshot's size is logged while it travels, and again while it is saved. So the leader keeps twice that size more. A follower that is
slower than the log still catches up only when the load falls.
