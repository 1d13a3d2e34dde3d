# Replication

Each host is a Raft group of three copies (`tessel-core/src/replica`). The `raft` crate decides who
leads and what is committed. This is about what had to go around it. Times marked *simulated* come
from the module's own tests, on a made-up clock with 1 to 2 ms for a packet or a flush.

## A disk may be old

Raft assumes that a copy never forgets. Ours may come back with last week's disk or none, and cannot
tell. So every start asks both other copies for their term and the end of their log, and waits for
both. Each rule that follows from this has a story in `tests/coming_back.rs` that fails without it.

Three things were not obvious.

- **Resetting the leader's record of a copy is not enough.** An acknowledgement from before the
  restart can arrive after the reset, and settles a write that one disk holds. A heartbeat from before
  it commits whatever the old disk has at that index. Both are shown by tests. Every message now names
  the life of its sender and of its receiver, in 8 bytes.
- **Lives have no order,** since a counter would be on the old disk too. A stale question must not make
  a dead life current, so a life counts only once it has answered a fresh question. That costs one
  round trip a restart, in parallel with the copy's own question.
- **The end that a copy learns may cease to exist,** if it was unflushed and its holder crashes. Keeping
  the first answer then leaves the host down although two copies run. Keeping the latest would move the
  goal for as long as there is load. Any answer since the start is safe, so we keep each peer's lowest.

The price: a copy that restarts while another is down takes no part until that one answers, or an
operator says that it is gone.

## Elections

Raft's own timers are never run. From its source: they draw on the thread's randomness, a split vote
costs a second timeout, and a leader that can send but not hear takes up to two timeouts to step down
before its mirrors start a third. Instead both mirrors poll after the same silence, the better one
answers a poll by standing itself, and a leader that hears no one says that it resigns.

| what happens to the leader | worst time to a serving stand-in, 500 seeds, *simulated* |
| --- | --- |
| killed, and its sockets close | 18 ms |
| paused | 309 ms |
| cannot be heard | 312 ms |
| cannot hear | 315 ms |
| its disk stops | 1,021 ms |

Timeouts count 50 ms ticks, and missed ticks count as one, so pausing a mirror, or all three copies at
once, starts no new term. Handing back to the home stops service for at most 15 ms (*simulated*, at
1 ms a packet or flush).

On three real processes over loopback, with no other load, a `tessel set` started right after the fault
took 242 to 258 ms when the home was paused and 7 to 28 ms when it was killed (three tries each). Those
nodes, with four copies each, idled at 0.5% of a core.

## Packets

A batch of edits costs an append and an answer for each mirror, and nothing to announce the commit.
Raft's read index is not used: its heartbeats each draw a further append while entries are in flight,
and reopen the window of a mirror that is not keeping up. A leader proves that it leads with the next
entry if there is one, and otherwise with one question to each mirror. An idle host sends 80 messages
a second in all, 920 bytes together.

## Cost

Three copies in one thread of a shared machine, release build, no real network or disk:

| | |
| --- | --- |
| a poll with nothing to do | 57 ns |
| an entry of ten edits, through all three copies | 11 µs |
| refilling a blank copy with 3,000,000 counters, under load | 0.33 s of CPU, 33 MB sent |
| the leader's longest step during that (a first window of 2 MiB) | 11 ms |

## What testing found

The seeded test strikes 30 faults a run: loss, late packets, one-way cuts, pauses, stuck disks, crashes,
old and empty disks. It runs 3,000 seeds, and has passed 100,000. No seed lost a write, but:

- Five seeds never handed back. We had required the home to be in Raft's replicating state, yet a stale
  refusal puts it back to probing, which only a new entry ends. Being level is all that matters.
- Replacing a leader with a stuck disk took up to 1,584 ms instead of about 1,000. It granted both
  mirrors' polls, which need no flush, and could then cast no vote. It now answers no poll.

Fewer packets and slow disks came [later](quorum.md). Not handled:
a host with only one copy left running stays down until a second is started, even an empty one.
Moving copies has [its own entry](membership.md).
