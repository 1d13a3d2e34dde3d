# Restarting beside a dead node

A restarted replica [waited for all the others](replication.md#a-disk-may-be-old), since its disk may be old. So one dead node and one
restart stopped a host until someone typed `--accept-data-loss`. Among nine nodes, a neighbour's restart 20 seconds after a death left two hosts
unserved a minute later. When all nine were killed and one stayed away, three hosts and the directory stayed down. An
[earlier short cut](clean-stops.md) had been [unsafe](bugs/spent-stop-note.md), and the promise that it kept had been dropped.

## What cannot be done

Let A be silent, and let B and C have equal logs. Perhaps nothing happened. Or perhaps A and B confirmed a write, and B's disk then went back.
So with N replicas, W acknowledgements and one old disk, a restart must hear from N − W + 2, itself included. For two of three that is everyone.
Either W is three, or the dead node was logged out beforehand. etcd resumes only because it assumes that no disk goes back.

## The options

Two exhaustive models, which are not in this repository, judged each rule. One asked whether any rule could resume on a layout. The other ran
the rules with elections, old disks and twins, which are replaced processes that wake. Its safe cases had 0.2 to 19 million states.

| option | result |
| --- | --- |
| wait for a majority, or trust a leader that never restarted | loses data |
| send high-water marks to other nodes, or write witnesses in parallel | must still wait |
| write a witness after two disks | safe, but each commit takes a second round |
| have all three acknowledge, with the directory recording who is out | safe, but commits wait for the slowest disk |
| log the dead member out | loses data with a twin |
| **the same, and a restart proves that its earlier runs are over** | safe; chosen |
| among five, wait for all but one | loses data: the skipped node still counts a forgotten vote or acknowledgement |
| **the same, and that node is told of the restart first** | safe with one old disk at a time; chosen |
| among five, wait for all but two | loses data |

The proofs are in `replica/rejoin/pairing.rs` and `replica/rejoin/skipping.rs`. Release 0.4 [narrowed both choices](admission.md): a partner no longer vouches for a
replacement, and a node is skipped only beside replicas that have kept running. The rest of this page describes 0.3.

## Choices that the models left open

- **The leader logs a member out by itself.** An order in the map would have discarded the third replica, and it would need a whole snapshot to return.
- **The pair is logged twice.** A restarted replica does not know what was committed, so after a power cut both would have waited for the third.
- **Messages are withheld, where the model took links down.** Dropping them would cost a heartbeat's wait at each restart of a member.
- **The setting and two flags hide under numbers that no host or node has.** Clients of 0.2 decode the map and write it back, so it cannot gain a field.
- **A node that stopped cleanly keeps its 45 seconds.** Otherwise every shutdown, node by node, would leave pairs behind.

## Wrong guesses

- The record of predecessors seemed proof enough for a pair. But it knows only "same folder, same machine", so an emptied disk or a rescheduled
  pod needed an operator, where three running nodes had needed none. So the peer now keeps each run that it has heard of, and a run's nonce says which machine it is on.
- The third node's answer seemed a fair substitute for that proof. It is not: a twin that knows only the pair never sends an old peer to the third node.
- The first rule for withholding covered any five nodes. Three voters and two learners are five, and an older story stalled. It now needs five voters, or a restart.
- A leader dropped a lost voter only while all the others were caught up. With two of five lost, it could drop neither.
- An order that only changed a pair's home waited for the dead member, and `tessel remove --gone` waited with it.
- Declaring a node gone seemed safe once the command had checked its hosts. In 3 of 6,000 seeds a pair formed around that node before the order reached it, and
  nothing could ever serve the host again. An override now lets the third member stand in. That is not automatic, since the gone node might return beside an old disk.
- The first stand-in was the member that had last been dropped. Amid a move, the gone node may have given the newcomer a vote, and committed writes with it. The
  survivor and the dropped member then outvoted the newcomer, and lost writes that a running node had. Both now stand in, so each quorum has both.

## A cloned machine

A pair takes another boot of the same hardware as proof that the earlier run is over. A clone with the same firmware id and network addresses
defeats that, and no design that mends a power cut by itself can do better. Let C be dead, and compare these histories:

1. A loses power and boots again. It must resume with B, and they commit a write.
2. Nothing happens to A, and B restarts on its own disk. They must resume.
3. A is paused, and its clone boots. The clone and B commit the write. The clone is cut off, A wakes, and B restarts on its disk from before the clone.

Until the write, the clone and B see in the third history exactly what A and B see in the first, so they acknowledge it. Afterwards A and B
see exactly what they see in the second, so they serve without it. To refuse the first is to need an operator after each reboot of a pair. To refuse the second is to
have no pairs. A witness would be a third live machine, which would have replaced C. Release 0.5 [refuses the first](planned-stops.md).

Two different machines could also pass for one, since a nonce has room for only 22 bits of each id. A story now uses two such ids. A wider
nonce would have changed every question and answer of format 0.2. So the members of a pair tell each other their whole ids, and save them with
their trails. The digests remain for a run that died before it could say, or else a node that kept crashing would need an operator.

## The cost

A commit among three pays two lookups in a small map for each message between replicas. That was not timed, and nor were five replicas. A clean stop
takes one more round trip and 10 ms. Beside a dead node it takes about a second more, and four at most. A pair cannot spare either of its two,
even if the third is running. Among five, two old disks and a silent node can lose a commit that waiting would have saved.

## Evidence

`lab/sim/tests/dead_nodes` has the models' counterexamples as stories, which give a wrong answer without their rules. The seeds' options are `--pairs`
and `--five`, and the promise check's scenarios have the same names.

Rule 4 of `skipping.rs` turned out to be a second guard, and its story shows only that the host waits. A leader also waits for each voter to
acknowledge the last configuration, and by rule 1 an untold voter is sent none. So `ShrinkingWaitsForRuns` switches off both waits for such a voter. The
host then shrinks until one disk alone knows of a replacement. The guess was that turning that disk back would lose a write. It does not. The skipped
node and the original still count five voters, so they need that third replica. If its map has the shrunken host, that sets a floor above their logs. If not, it waits
for the two nodes that left. The rule stays, since it costs nothing and keeps the proof short.
