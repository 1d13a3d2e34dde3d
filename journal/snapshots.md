# Snapshots, and slow readers

## The problem

A rerun locks what it reads. So a slow reader of 400 busy counters held up their writers for 20 s. A
scan of 3 million bins stopped all commits for 10 s, and then failed as `TooLarge`. No program could
read more than one transaction's worth of one state.

## The options

| option | what it costs | chosen |
| --- | --- | --- |
| Keep old versions of every cell. | Every write pays, even if no one reads. | no |
| Cut at a timestamp, with no pause. Each leader clones its state, and applies the later effects up to the highest clock. | Of two unrelated commits, the cut may have the later and lack the earlier, which breaks P2. Backups would keep a second protocol. | no |
| Cut as a backup does, and read the images in place. | Commits pause for one round trip to the slowest host. | yes |

Each pause earns the writers a rest 128 times as long, and all the readers that arrive during a rest
share the next cut. The writers may be owed 2 s of rest, so a few snapshots in a row do not wait.

The cut has no timestamp. A change feed would need one: each hold could report its clock, and each
release could raise its host's clock to the highest. Both would be new variants of the same orders.

## Scans give way to commits

A scan always has its next page asked for, so a node made one in every turn. In one run on eight cores,
15,000 commits a second fell behind a stock-take. A node that has had a commit since its last page now
rests from scans for seven times as long as that page's turn took. No page waits over 250 ms for that,
and lookups never do. A fixed pause would not follow what a page costs, or how busy the node is.

These are three alternating pairs of `dispatch --stock-take` at that rate, with 3 nodes and 30 million
bins, in dev builds on eight cores of a busy machine. The builds also differed by a few other commits.
Neither fell behind, and the third pair shows how much the machine's other work matters.

| | moves' p50, ms | p99 of all calls, ms | slowest sum, s |
| --- | --- | --- | --- |
| a page in every turn | 3.4, 3.9, 8.4 | 8.6, 8.7, 31 | 1.5, 1.8, 3.4 |
| with rests | 2.2, 1.4, 9.5 | 7.0, 5.2, 106 | 2.7, 2.2, 4.5 |

## What failed

- **Refusing commits during a pause.** A gateway waited 10 ms before it tried again, which is many
  times the pause. The host now holds them, and serves them at the release.
- **Holding back reclaiming while an image lives.** A program that takes snapshots without a gap would
  have stopped it for good. Instead, a host keeps the references that writes displace from its images.
- **A cut of only the reader's hosts.** An undecided transaction can be settled only with the image of
  every participant. If one is missing, the next try takes in every host that has a leader.
- **Settling a prepare that had not voted.** A snapshot showed the transaction, and a later read passed
  its intents and was ordered before it. The simulator found this. Taking an image now casts the votes
  (`ImagesCastVotes`).
- **Charging a stalled pause in full.** Two cuts that a fault had stalled earned a rest of 32 s, and the
  simulator reported a reader that made no progress. What a pause counts for can now only double from
  one to the next.
- **Charging each of several overlapping pauses.** Every node that has a reader waits out the same rest, so their cuts come together. Each
  earned a whole rest, and doubled what the next could earn. So the cuts of five nodes earned five times what the writers were owed. Overlapping pauses
  now count once. A lower first limit than 20 ms would shorten the wait after a fault, but would undercharge pauses whose lengths vary.
- **Letting a rerun wait for its cut as a snapshot does.** In torture's seed 4651, faults and load made the
  pauses long, and reads of one or two keys waited 5 to 15 s for a rest to end. Many had counted as slow only
  because their confirmation was late. That time no longer counts, and a rerun takes locks after half a
  second. So while cuts are scarce, a slow reader holds up writers as it did before.
- **Believing a cut that a variable is missing.** A slow body that another thread had handed a new
  variable failed with `NotFound`. A rerun now goes back to locks when its cut lacks a key.
- **Dropping images with their replica.** A drain or a join, which is no fault, ended open snapshots.

## Handles that outlast a failover

Only the replica that took an image knows what it refers to. So the next leader reclaimed a variable that only a snapshot could still reach, and a
handle from that snapshot failed with `NotFound`. The first three options were rejected on paper.

| option | why not |
| --- | --- |
| Fail a snapshot that gives out handles after any change of leader. | A drain or a join, which is no fault, would end snapshots again. |
| Log each reference that a write displaces. | Every commit beside a snapshot pays, for a rare event. |
| Have each new leader reclaim nothing until the images' nodes have had time to speak. | Clusters that take no snapshots pay too. |
| **Log that a term has images, as an export that their node renews.** | Chosen. It is one small entry in five seconds, and no new format. |

A later leader that finds such a **cover** keeps everything that is older than its own term and that its host may have referred to. So after a failover, that garbage
stays for up to a minute longer than the last snapshot of the earlier term. The readers' nodes renew the cover too, and an expired one
cannot be renewed. While an image's node has had no renewal confirmed for 25 s, the image still gives plain values, but a read that would give a handle fails
with `SnapshotLost`. A first version gave up for good at that point, and so failed a snapshot whose cover had never expired.

## What it costs

An image has one copy, so its snapshot is lost if that node restarts. If its replica moves, the node
keeps the image, except for dormant variables, which were in the replica's files. The memory
that it pins is estimated from what writes displace, and is not measured.
