# The change feed, and restoring to a moment

## The problem

The only way to get changes out was an outbox queue, which cut one program from 4,000 commits a second
to 300. A backup held one moment, so a bad deploy cost everything since the last one.

## Where changes come from

| option | what it costs | chosen |
| --- | --- | --- |
| Read each host's Raft log. | It has no transaction boundaries or old values, and it is compacted. | no |
| Log each transaction's effects a second time. | It doubles the log, and needs a case for each kind of effect. | no |
| Log markers around a transaction's mutations. Each replica derives the changes as it applies them. | The backlog is in memory, so it has a limit. | yes |

The third covers whatever a backup covers, since both ask `Mutation::variable`. Timers, leases and deferred
operations needed no code. A leader that changes a variable outside a transaction, as reclaiming does, must
use `change_alone`, and a debug assertion catches one that does not. With no consumer, a commit tests one flag.

## The order

Each participant applies a commit at a timestamp of its own, so there is no one commit timestamp.

| option | what is wrong with it | chosen |
| --- | --- | --- |
| The highest or lowest of those timestamps. | In a small model, either put a transaction before one that it depended on. | no |
| Sort by conflicts. | It loses the order of one program's unrelated commits. | no |
| The highest of the clock readings that the participants logged when they accepted. | A host cannot close a mark while an earlier prepare is undecided. | yes |

A cut that is to meet the feed reports each host's clock, and raises them all to the highest before it lets
commits go on. Changes to a count commute, so the consumer adds them up again in the feed's order.

A new host refuses commits until the directory has told it about the consumers. That costs it one round
trip. Without that, a commit could pass before it records. Recording from birth would make everyone pay.

These are the seeds, of 300, in which the simulator notices a broken rule.

| rule | seeds |
| --- | --- |
| `MarksAwaitDecisions` | 207 |
| `StampsAreLoggedReadings` | 60 |
| `CountsFollowTheFeed` | 43 |
| `TrimsFollowReads` ([its bug](bugs/feed-skips-its-backlog.md)) | 23 |
| `MarksAwaitLooks`, `FeedShowsOnlyDurable` | 9 each |
| `CutsRaiseClocks` | 3 |
| `NewHostsAwaitIntroduction` | 0, so it has a story |

## What it costs

These are alternating runs of `dispatch`, with 3 nodes and 600 workers, in test builds. The nodes, the workers and
the consumer shared eight cores of a busy machine. The aim was to keep 90% of the rate, which one pair missed.

| | nodes' CPU a commit, µs | jobs a second | p99 of the lag, ms |
| --- | --- | --- | --- |
| no consumer | 52, 54 | 5,210, 5,570 | |
| a consumer of everything | 62, 64 | 4,680, 4,350 | 160, 166 |

## What failed

- **A second round to start a consumer,** so that its start followed every host's recording. Breaking it
  failed no seed, and the highest first mark already has that property. It was deleted.
- **Replaying items by index.** A cut settles an undecided put under another index than its host later gives
  it. The simulator found this. A replay now finds items by value.
- **Treating a work queue as any other cells.** Its head is no sum of differences, and a late put becomes a record. A replay allows for both.
- **Closing marks by prepares alone.** A guarded claim may commit at the timestamp of an earlier look.

## What it does not do

- The feed stands still while any host or the directory is unavailable.
- An operator's override may lose commits that a consumer has seen, so it ends every consumer.
- A reclaimed variable may be on either side of a cut. Nothing refers to it on either.

## Going on beside a host that is down: not built

A consumer that follows nothing on a dead host could be given the transactions that used only live hosts. But a position is one stamp, which means that every host's changes up to it have been
passed on, and a consumer resumes only from a position that every host has recorded. It may also resume with other variables, and would then skip the dead host's changes in silence. So this needs a
position for each host, which is a new stored form in five clients.
