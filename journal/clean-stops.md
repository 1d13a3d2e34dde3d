# Coming back from a clean stop

This design has been removed, because [it could serve old data](bugs/spent-stop-note.md).

A restarted replica [waits for all the others](replication.md#a-disk-may-be-old), because its disk
may be old. So with one of three nodes dead, a planned restart of a second stopped the cluster until
the dead node came back, or an operator accepted the risk of losing data. That is when an operator
most wants to restart something, and it made an upgrade unsafe to begin.

## The options

| option | why not |
| --- | --- |
| a mark on the disk that says "stopped cleanly" | A copy made just after that stop has the mark too, and can be put back a week later. |
| a counter on the disk, which peers compare with their own | Each peer would have to save every start, and a copy from the stop still matches a peer that missed the next start. |
| a note with every peer | Two notes can be spent by two starts. The first start commits with peer A. The second, from an old disk, gets peer C's note and elects C. A test showed that run, and was removed with the design. |
| a note that the peer saves on its disk | The peer's disk may be old too, and would bring a spent note back. |
| **one note, in one peer's memory, spent by the first start that asks** | chosen |

The note holds a term and the end of a log, and no promise that the disk is whole. So the rule for
old disks did not change: the note is one more source of the same floor. An old or empty disk after
a clean stop is refilled by the one peer, if that peer has the entries.

`replica/clean_stop.rs` has the proof. It rests on one claim: every later incarnation that takes
part has first been answered by the peer that has the note, its **custodian**.

## What the first sketch missed

- **The custodian can be removed and never told.** It then holds a note that the next start does not
  spend, since that start asks only the current replicas. A later start with an old disk asks the old
  ones, and gets the note. Among three voters no configuration can be committed without the custodian
  or the stopped replica, so the custodian can rule this out from its own log. Among four it cannot, and
  neither can a custodian that may have lost part of its log. Each of the three conditions has a
  story that loses a write without it.
- **"Once" cannot mean one answer,** since the answer may be lost. The note belongs to the first
  incarnation that asks, for as long as no other does.
- **The note's end may be out of reach.** A leader's last entry may be on its own disk alone, and
  that disk may be lost. So the ordinary questions go on beside the note, and either floor will do.
- **The custodian cannot be chosen from what the replica already knows.** Its leader may have died a
  moment ago. So it asks every voter, and takes the first that offers. That costs one more round trip.

The stages of a stop moved from the driver into the core (`node/retirement.rs`), so the simulator now
runs their time limits too.

## What it does not cover

- A crash, or a second SIGTERM, leaves no note. Nor does a stop that no peer answers in 2 s.
- If the custodian restarts or dies before the replica is back, the replica waits for everyone. So
  with one node dead, the other two must not be down together.
- If the old disk lacks a commit that only it and the dead node had, the host waits for the dead
  node. No rule could do better.
- A start that an operator's `override` let skip the custodian does not spend the note. That risk is
  among those that the override accepts.
- Two processes that run one replica at the same time are [kept apart by their addresses](addresses.md).
  The note adds no risk there, since only one of them can get it.

## Evidence

Each of the eight rules has a story in `replica/tests/stopping.rs` that gives a wrong result without
it. The replica's 3,000 seeded runs now stop replicas cleanly too.

The simulator ran 100,000 seeds, and none failed:

| seeds | options | notes sent |
| ---: | --- | ---: |
| 30,000 | none | 32,398 |
| 10,000 | `--reshape` | 12,787 |
| 30,000 | `--stops` | 305,148 |
| 25,000 | `--stops --reshape` | 200,831 |
| 5,000 | `--stops`, with `--restore` or `--timers` | over 50,000 |

Of 1,000 seeds with `--stops`, this many fail when a rule is switched off:

| `NoteIsGivenOnce` | `NoteSetsFloor` | `NoteNeedsCaughtUpWriter` | `SilentAfterNote` | `NoteHasOneCustodian` |
| ---: | ---: | ---: | ---: | ---: |
| 64 | 51 | 9 | 3 | 1 |

Without `--stops` the first two failed under one seed in a hundred, which is why that option exists.
The three rules about configurations were not tried against seeds, and rest on their stories.

`tessel torture` has two new faults, `StopWithOneDead` and `StopAndOldDisk`. One run of 90 s on three
nodes and one on five passed, with each fault fired once.
