# Moving copies

Raft can change its members. The trouble is that our copies may come back with an old disk, and the
cure for that (ask all the others, [replication.md](replication.md)) assumed that the others are known.

## Two records

The map holds orders, and each host's log holds a roster. Either alone fails. With only the map, two
nodes with different maps count different majorities. With only rosters, a gateway cannot find a host
and an empty disk has no one to ask. So a move is an order in the map, a few rosters in the log, and then
a note in the map that it has arrived. A copy is deleted only after that note.

A roster is an ordinary edit, so snapshots and refills carry it with no new code. It is in force once it
is in the log, as in Ongaro's thesis, and is handed to the `raft` crate then. The crate's own habit is to
wait until an entry is applied, but we do not log what is committed, so a restarted copy would not know
which roster it had been going by.

## Whom an old disk asks

Each answer carries the newest roster that its sender knows to be committed, and the names in any later
one. The asker waits for everyone in the newest of these, and backs no log shorter than that roster's
entry. This ends at the true members because every voter was first a learner in a committed roster: a
newer roster that mattered is in the log of someone who is being asked.

A newcomer cannot tell that it is new rather than forgetful, so it asks everyone too, and would wait for
ever for the dead copy that it replaces. We could have argued that a learner needs only a majority.
Instead a silent copy leaves *first*, once the newcomer has answered, which needs no new argument. The
price: during the refill, the silent copy's return would be of no use if a second then failed. A healthy
copy leaves last, so a planned move has four voters for a moment and tolerates a failure throughout.

A disk from when its copy was the only one has no other copy to ask, and at first it served old data
whenever it could reach no one. It now waits for *witnesses*: the directory's copies or, if it holds the only
one, the other permanent nodes. The price is that one of two nodes cannot restart without the other.

That left two holes, which for a while we only documented. Witnesses that had slept through the growth
vouched for the old disk. So a lone copy now starts on an order only once every permanent node has *saved* it, and
a witness's answer is the epoch of its saved map, which the asker must have before it goes on. Rosters would not
do as the answer: a lone copy commits them by itself, so no one else need have seen the one that mattered.

And a disk whose map names no witness looks exactly like that of a cluster that never grew, which must serve.
Nothing in a folder can tell them apart, so the knowledge has to be outside it, and growth has to wait until it is.

| where it could be | why not |
| --- | --- |
| a file beside the folder, or its inode | a machine's snapshot takes that back too |
| refuse to grow a cluster that was founded alone | a backup and a restore would be the only way up |
| wait a while after each start, in case someone calls | a safety rule would rest on a timeout |
| **the node's `--peers`** | chosen: it costs one restart, and a setting that must then be kept |

An address that the map does not know is asked for its map directly, so another name for a member does no harm.
The simulator used to spare a node any old disk without sound witnesses. It no longer does, and its operator
gives a node `--peers` only when the node asks for them. Seeds seldom line all of that up (4,000 passed with the
rule about `--peers` switched off), so it is the stories that pin both rules.

A removed node exits, so no restarted copy may be left waiting for it. One seed of `--reshape` had the last
node crash before it saved the map, and wait for ever. A leaver is now dropped only once the steward's own
disk has a map in which it holds nothing.

And a removed node learns so only from a member. If it is started again when every node that it knew has
been removed too, it asks its `--peers`. Failing those it runs as if cut off: it commits nothing, but takes workers.
They used to count a release as passed on once the node had spoken again, so a few commits' records stayed, in one seed
of `--reshape`. Now only a host's answer counts, and they repeat the rest at their next node.

## The planner

It is a function of the map, so the commands run it too, to know when to stop waiting. Absence is 15
missed roll calls, 3 seconds apart, and is not believed unless most permanent nodes answer. A wrong
verdict costs only copying: whether a voter may go is decided by the host's leader, from what it hears.

## What testing found

`tessel-sim --reshape` adds joins, drains, removals, absences and gentle stops to a seed's faults, and
aims faults at the messages that carry rosters. Each of these failed about one seed in 2,000 or fewer:

- **A former only copy served stale data.** Discarding it dropped its entries before the new map was
  saved, and a crash between left the old snapshot beside the old map. The map now goes first.
- **A host stayed down with every copy running.** A learner held an entry that the leader had not
  flushed, so restarted voters would back no one else. We had assumed that learners never stand. They now
  may, and hand over at once.
- **The directory waited for itself.** Its copies asked a learner whose node had lost the map that made
  it one. A node with no copy now answers as a blank one.
- **A mark stayed for ever.** A stand-in's own gateway still sent decisions to the dead home. This needs
  no move, but a home had always come back before.
- **Every replica waited for one that had left.** A disk from the middle of a host's first move had no configuration in its
  snapshot, so it started from the map's. It then reported the older one in its log as if that came later.

On real processes, a node that joined just after another died was given the dead one as a mirror, and
its host never started. Joining now calls its mirrors first.
Under `tessel torture`, SIGTERM stalled a node's workers for 2 to 5 seconds. The gateway had stopped taking
commits, and was waiting to have no round at all, even one that lacked only its release. It now waits for
decisions alone, and for 250 ms at most.

With four idle processes on one machine, a killed node's copies were all rebuilt 45.5 s after the kill.
