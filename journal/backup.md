# Backup, and seeing inside

## The problem

A backup must be one state of many hosts: each transaction wholly in or out, with everything that was
acknowledged before it. A host's state clones cheaply, so the question is only *when* each host clones.

## What was chosen

Each leader clones, and answers commits with `Busy` until every host has its clone. That is what a crash of
all hosts at one instant would leave, and recovery's rule settles it: a prepared transaction is in if every
participant has its yes. The commit path gains one comparison, and nothing is logged.

The options below were weighed on paper, not built.

- **Cut at a stamp.** It would hold no one up. But hosts keep no old versions, changes to a counter are
  applied out of the order of their stamps, and after a failover a commit can have different stamps on
  different hosts.
- **Hold only cross-host commits.** Transactions would be whole, but a program that commits on one host and
  then on another could find the second in the backup without the first.
- **Hold, and wait until nothing is undecided.** Simpler to settle, but a prepare that has reached one host
  must then be refused by the next or wait for ever, and one dead gateway keeps the whole cluster held until
  its transactions are recovered.

Three holes were found while designing.

- Between one host's clone and another's, a transaction can be decided everywhere and *forgotten*. It is then
  prepared in one image and absent from the next, though applied there. So an earlier round stops forgetting.
- A one-host commit that is waiting in a line can be admitted during the hold. So the hold is where commits
  are admitted, not where they arrive.
- A deposed leader holds nothing back. So each host must afterwards confirm an empty read in the same term.

Switching off either the hold or the earlier round gives partial transactions within the 2,000 seeded
interleavings of `backup/tests.rs`. With both on there are none.

## Restoring

A restored cluster that kept the old identity would be joined by any old node or worker that came back. So it
gets a new one, and the handles inside values are rewritten. Rewriting their hosts too then costs nothing, and
lets a backup fit a cluster of any size. The first version missed one thing: a map's entry lives at the hash of
its key, so keys that held handles would have been lost. That hash now leaves out a handle's cluster and host.

The data goes to nodes before they are founded. Loading it into a running cluster would race with reclaiming,
since nothing leads to a variable until the last reference on the way to it has arrived.

## Figures

`dispatch` at 5,000 calls a second, with 8 nodes, 256 workers and 30 million bins, for 8 seconds. The machine
had 32 cores and a load of about 100 from other work. Runs alternated, and all passed their checks.

| | p99 | slowest call | commits held | each backup |
| --- | --- | --- | --- | --- |
| no backup | 13.6 ms | 30 ms | | |
| two backups | 14.0 ms | 38 ms | 3 and 4 ms | 17 and 22 MiB, in 0.8 and 1.1 s |
| no backup | 11.5 ms | 27 ms | | |
| two backups | 43.2 ms | 134 ms | 11 and 17 ms | 17 and 23 MiB, in 1.1 s |

At 15,000 a second, which that machine could not keep up with, the hold was up to 137 ms and a backup of
85 MiB took 14 s. Restoring that one into 8 nodes took 5.8 s, until they had settled.

## Seeing inside

A node keeps one histogram, and a sample of written keys that thins out as a window fills: about 1,600 of the
125,000 commits that a host takes in five seconds at 25,000 a second. The rest is worked out when someone
asks. HTTP has its own thread, which asks the node for its status over a socket as `tessel status` does, and
the browser keeps the history. So a visitor cannot stall the event loop, and with none the thread never wakes.
