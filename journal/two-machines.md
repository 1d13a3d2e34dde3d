# Commits wait for a second machine

## The problem

Raft counts replicas, and a machine with several nodes can hold two of a host's three. That is so on every cluster of
two machines, and on a cluster of three while one is down and the hosts have yet to spread. A review ran nodes 1 and 2
as machine a and node 3 as machine b, killed b, committed, destroyed a, and followed the documented recovery. The old
value came back. `tessel status` had called the cluster healthy.

No outage was needed either. A leader sends each entry at once only to its quickest follower, which is usually its
neighbour, so the other machine ran up to 100 ms behind what had been acknowledged. And after 45 s of silence the
planner moved all three replicas to one machine by itself.

The rule that was missing is FoundationDB's `double` mode: a commit is on two machines before anyone hears of it.
The invariant is in `crates/protocols/replica/src/second_machine.rs`.

## The options

The first four were rejected on paper, so they have no figures.

| option | why not |
| --- | --- |
| Keep one replica on each of two machines, or refuse such clusters. | Two voters stop when either fails, and cannot replace the one that failed. |
| Raft's own group commit, which TiKV uses across data centres. | It holds back the commit index, so a change of configuration waits for the dead machine that it is to replace. It also falls back to a plain majority once the voters are in one group, as they are in the middle of a repair. |
| Let the leader go on serving, and hold only its answers. | Its queues grow for the whole outage, every call ends in doubt, and timers fire that no one sees. The undo log would have to outlive entries that are applied. |
| Fall back to one machine after a timeout, as MySQL's semi-synchronous replication does. | That is the bug, a little later. |
| **Hold back what the leader counts as durable. Once the second machine is silent, step down, and let the next leader move replicas but serve no one.** | Chosen. Everything that shows an entry already waits for one position, `durable`, so no caller changed. A host without a serving leader is an outage that gateways, workers and the collector already handle. Nothing is new on the wire or on disk. |

The price of the chosen design is that reads stop too, although a majority is up.

The directory does not wait, because a join, `tessel remove --gone` and the marking of an absent node are all commits to
it. It can therefore lose maps with its machine. Every node saves the map, so the directory's leader writes back a newer
one as soon as it hears of it. That alone was not enough: on real processes, `tessel remove` edited the old map just
before the write-back, which then undid it. So a change now starts from the node's own map if that is the newer. A map
that only a stopped node has cannot be found, so the recovery begins by starting every surviving node.

## What the first design missed

- **Only the acknowledgement is not enough.** A voter is removed once the others are within about 100 ms of the log's
  end, and is discarded once any replica reports the move as done. The leaver could be the only other machine with the
  last commits. A move now ends only once its last entry is on two machines.
- **A repair is invisible to the machine that was down.** Machine a replaces b with c, and acknowledges commits on a and
  c. When a is lost, b and the emptied nodes know nothing of c, and elect b. The argument in `rejoin`, that some
  replica of the old set has the newer configuration, needs a majority's disks. One seed in 2,500 showed this, as a
  learner that could never catch up. A restarted replica that finds two settled replicas without a log now also asks
  every node that the map's orders name.
- **A floor that no one can reach.** A replica heard that a configuration was committed, and then the one machine that had it
  was destroyed. The replica refused to vote for ever, itself included. One seed in 1,000 showed it. The floor now
  falls when those who vouched for the configuration no longer do.
- **The longest log could not stand.** A learner was sent a snapshot from before the entry that named it, and then held the
  longest surviving log. One seed in 6,000 showed it. A snapshot now waits until that entry is applied, if
  one machine has a majority.
- **A wrong guess.** A shortcut that skipped the count whenever every majority spans two machines is unsound at the
  moment when a fourth voter joins, since earlier entries may have been committed by the old majority. The count is over at
  most four voters, so it always runs.
- **A false alarm.** 38 of the first 1,000 seeds reported different digests. A term that only the destroyed machine knew of
  is used again, and the simulator had keyed its digests by term. It now forgets the checks in which only destroyed nodes took part.

A new leader's inherited entries are mostly covered twice, since it logs before it answers. Without its own rule, only a
parked call showed the difference: it was woken by a commit that was then lost.

## What a second look found

- **The orders were lost too.** A repair is ordered while the third replica is down, so that replica's map cannot name it. The simulator hid this, since it
  gives an emptied disk the newest map. On real processes, two empty folders took the old map, and served a stale value while the node with the commits was
  down. No override was needed. If the lost disks shared a machine, a replica now asks every permanent node on the others. The cost is that such a
  recovery waits for each of them, or for an override.
- **The names went stale.** A node kept the machine name of its first start. One that was replaced beside another member still counted as a second
  machine. `tessel node` now records its machine at each start, once the directory answers, and the old name counts until then. Refusing the start
  was rejected, since pods that swap machines would never come back. Taking every new identity was rejected too: when one machine is renamed, its nodes would
  seem to be on two until the last had restarted.
- **One broken link stopped a host.** A leader that could not reach the second machine kept its term, though its neighbour could serve. Handing over in turn
  would interrupt every repair, and the home would take the lead back. So the neighbour stands only on evidence: the second machine's replica has polled it
  for an election timeout. It keeps the lead for 20 seconds, so a link that stays broken costs under a second in every 20.

## What a recovery cannot know

Two empty folders and one survivor can only go by what the survivor's disk says. That disk is the same, byte for byte, in each of these histories:

1. Nothing happened while it was down.
2. A node joined and took over its replicas, and is down now.
3. Its node was replaced, and the replacement is down now.

No running node can tell them apart, so a design that recovers by itself in the first loses commits in the others, and may fork the map. It would have to refuse
joins and replacements during an outage, which is when they are needed, or always ask the operator, who alone knows.
At first only the manual asked for that knowledge. With `--twins --machines`, 6 of 5,500 seeds failed while a machine could be destroyed beside a survivor's
live original, and on real processes the second and third histories each served a stale value. A supervisor that restarts two nodes on new disks reads no manual.

So the host now always asks. This was the first form of [the rule](admission.md). A blank replica on a replacement folder takes no part while most of its host's voters are blank. That needed nothing new on the wire or on
disk, since such a folder already records its predecessors, and an operator can already give a word on them. `tessel override` asks for `--accept-data-loss` too.
Three machines gain as well: two emptied folders used to drop the commits that the third replica lacked, with no one's consent.

| option | why not |
| --- | --- |
| Any two blank replicas wait. | A power cut in a new host's first moments leaves the same disks, and must need no one. |
| Any blank half waits, newcomers included. | Tried. In 3 of 1,000 seeds a host stopped, since one emptied disk amid a move was enough. A newcomer now counts only on the emptied node's machine. |
| They join, but back no candidate. | Joining records that the folder is safe in that host, so one more restart would end the wait. |
| Only those on one machine wait. | A replacement records its own machine, so the map may not show where the lost disks were. |

A joiner that took over a spare host had been recorded as a replacement, since its folder founds nothing. Two of them would have held up a host that was growing, so that has ended.
The cost is one command after a loss that the table of failures already left to a person. No commit pays anything.

## A copy of the lost machine's folder

With `--reshape` as well, one seed in 4,000 still reported different digests, and it was taken for the false alarm above. That guess was wrong for seed 1867 of
`--pairs --twins --machines --reshape` at `72bd9908`. Node 2 led term 5 and its machine was destroyed. Node 4 then led term 5 too, and a folder from before
the loss came back. Raft assumes that no term has two leaders, and that nothing committed is lost, and the loss of a majority breaks both. Stories in
`lab/sim/tests/dead_nodes/lost_machine.rs` show three kinds of harm, and `replica/src/rejoin/lost_terms.rs` has a rule for each:

| the copy has | harm | rule |
| --- | --- | --- |
| entries of a lost term | It wins an election, and acknowledged writes are lost. | The recovery leaps over 2^20 terms. |
| a lost configuration | It does not wait for the node that has the last write, and elects one that lacks it. | A configuration from before a leap shortens no wait. |
| lost entries in its snapshot | It never catches up, since Raft replaces nothing that is committed. | It is discarded once its leader contradicts it. So is a sound log, if the leader's snapshot has a later configuration, which is a known issue. |

Two options were rejected on paper. If elections needed a second machine's vote, no term could be lost, but nor could a dead second machine be replaced.
Discarding every replica whose log ends before a leap is simpler, but that may be the survivor, and the only copy on its machine. The leap needs nothing new
on the wire or on disk. It costs two more bytes wherever a term is written, and at worst one more election during a recovery. It is a bound, and no proof: it fails
if one machine holds half a million elections alone, or leaps again in a recovery and is lost again before the survivor hears of that.

## What it costs

On three machines, or on one, no commit waits longer: 400 seeds of the default mode and 400 with restores have the same
digests as before. A leader that needs a second machine makes its neighbour the spare, so a commit still costs one prompt
append and two flushes. It now takes the other machine's round trip, as it would on three. This was not timed on real machines.

A cluster of two machines stops while either is down, including during a restart. Before, the hosts with two replicas on
the running machine went on. `tessel status` names that as a risk and not as a problem, since scripts wait for `healthy`
between restarts on clusters of any size.

## The checks

`tessel-sim --machines` puts several nodes on a machine, and destroys machines whole. The usual checkers then find any
result, read or wakeup that rested on the lost disks. With `CommitsWaitForSecondMachine` off, 98 of 500 seeds failed, a
few of them by the false alarm above. The other three rules have stories in `lab/sim/tests/stories/machines.rs`.

## What the leap of terms missed

A review of `replica/src/rejoin/lost_terms.rs` found three gaps by reading. Each needs a folder of the lost machine to come back, and each now
has a test, in `replica/src/tests/lost_machine.rs` or `lab/sim/tests/dead_nodes/lost_machine.rs`.

| the gap | harm, by reading | now |
| --- | --- | --- |
| Whether to leap went by the current map, in which a replacement may already have recorded another machine. | A term had two leaders. | Any two blank replicas leap, wherever they are. A waived one counts as blank. |
| A copy distrusted its configuration only if a peer's log ended in a leapt term. | It skipped the node with the last write. | The peer's own term counts. |
| Only a leapt entry could contradict a copy, but the survivor's old tail may cover the copy's whole log. | It never caught up. | Any differing entry of a leader that has leapt does. |

The second fix, as first sketched, would have brought back the floor that no one can reach. A leapt peer would have seemed to vouch
for the lost configuration before any leapt entry existed. So it widens the wait, and leaves the floor alone.

Two cases were still left out of the leap, because each looks like a routine start, which would otherwise pay for an election. In one, the survivor's log has no
entry of any leader, as in a new host. In the other, neither blank replica is a voter in the map, as when a host grows. The logs and the map cannot tell
these from a loss, but the folder can: a node that has lost its disk starts as a replacement. So a replacement leaps whenever it and another replica have no
entry of any leader. A node that was once replaced may thus cost a new or growing host one election.
