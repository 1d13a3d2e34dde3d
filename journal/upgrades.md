# Upgrading without stopping

A new build refused the old one's folders and backups, and with two of three nodes upgraded every
client timed out. The wire had been through eight versions and the disk through six, and a mismatch
in either was simply refused.

## What others do

| system | while versions are mixed | the switch | going back |
| --- | --- | --- | --- |
| etcd | members speak the lowest common version | by itself, once all are upgraded | a separate downgrade procedure |
| CockroachDB | new behaviour is gated on a cluster version | by itself, unless the operator holds it back | until then |
| TigerBeetle | one file holds several releases, and runs the cluster's | by itself, and the replicas restart | its guide promises only the way forward |

Tessel takes CockroachDB's gates, but never finalises by itself: an operator who has to remember to
keep the way back open will one day forget. It takes TigerBeetle's habit of naming the oldest
release that a build can follow. It does not take the bundled binaries, since a node may be a
library inside someone's program.

## One format, which only grows

Only the last of these was built.

| way | why not |
| --- | --- |
| protocol buffers, which skip unknown fields | every field becomes optional ([wire](wire.md)), and a follower must not skip a mutation that it does not know |
| the old types beside the new, with conversions | an entry passes from a leader's log to its followers' as bytes, and would have to be converted on the way |
| separate versions for the wire and the disk | an entry is on both |
| one number, and enums that only gain variants | a field can be added only by adding a variant |

So a message is encoded and decoded exactly as before. The only work that is added is one comparison
in each turn of the event loop. The price is that an old variant can be deleted only once no
supported cluster could send it, and never if a backup can hold it.

A preamble names only its sender's newest format. The older side cannot know how far back a later
build will reach, so it accepts any newer one, and the newer side decides.

## Finalising takes two steps

With one step, a node could log a record in the new format before it had saved the map that says so.
If it were then started on the old build, that record would look like damage, and the node would
throw its replicas away. So the first step has every node save a map whose header older builds
refuse, and only the second lets anyone use the format. Nothing rests on the survey that the command
begins with: a node that is put back just afterwards stops when it sees the first map, and so the
second step waits for it.

A folder that is restored from before the first step does not have the mark. Its peers refuse a link
with an old build, which then stops.

## Testing with a second build

One binary with a switch that pretends to be old would decode the new variants anyway, so a missing
gate would pass. A build of the last release's tag needs the repository's history, and there is no
such tag yet. A patch would go stale. So `--cfg next_format` compiles a rehearsal of a next format,
which compresses entries, wakeups and files. Unoptimised, it builds in 50 to 70 s on six cores, and
the check takes about a minute.

Each of its three gates was removed in turn, and the check failed each time: without the entries'
gate a write timed out, without the files' gate a node could not go back, and without the wakeups'
gate the old clients left jobs unclaimed.

The fingerprint records each type's layout and not a hash of it, so that it can tell a rename (free)
and an appended variant (a new format) from anything else (an error). It also holds the digests of
stored snapshots. Two builds that hashed one state differently would call each other divergent.

## Figures

Five nodes and 100 workers ran `dispatch` on a million bins, half of them clients of each build,
through 20 restarts and a finalisation. They shared 20 cores with compilers and simulators, so the
times say more about the machine than about Tessel.

| calls a second | load average | slowest call | |
| --- | --- | --- | --- |
| 5,000 | 66 to 84 | 237 ms; 537 ms | tests' profile against an optimised next format |
| 5,000 | 36 to 142 | 1.7 s; 10.5 s; twice the backlog of jobs grew | the release against the same |
| 20,000 | 76 to 142 | twice the backlog of jobs grew | the same |
| 5,000, with no restart at all | 38 to 62 | 2.8 s, and a median of 26 ms | a control, straight afterwards |
| 5,000 | beside the test command | 1.3 s | an optimised build against an unoptimised next format |
| 5,000 | 11 | 452 ms | both optimised, at `eda5b15` |

No run lost a commit or gave a wrong answer. From the wheel alone, a first transaction took 6.6 s.

## Data from before 0.2

The folders of commit `c7ac247` could have been opened in place, with a second decoder for the map.
But its nodes cannot talk to ours, so that would have been an upgrade with no way back, and its
log's types would have had to be kept for ever. A backup holds five kinds of mutation, none of which
has changed. So its folders are refused, with a sentence that says to take a backup.

## Dumps

JSON cannot tell a 32-bit float, a key that is a number or a padded integer from their neighbours,
and a map's keys are found by the hash of their bytes. So each value is written in its readable
form, read back, and compared. If the bytes differ it is written in hexadecimal instead.

## Wrong guesses, and what is left

- `upgrade wait` first took a follower's role to mean that it had caught up. A replica that stopped
  cleanly has that role at once.
- A lone program with no port has no operator to finalise it. The first release that drops format
  0.2 should raise such a folder when it opens it.
- The simulator runs one build, so mixed clusters are tested only with real processes.

## Release 0.4

Several fixes needed new messages and log entries, so they make format 0.4. Before any of them, the samples of 0.3 were written
again by its own code, with jobs in every state, ordered and record maps, expiries and a copied variable.

A node of 0.4 refuses the folders of 0.2. The tests store those folders again as the real 0.3 left them after finalising, and audit them
both before and after finalising 0.4. Some branches for clusters of format 0.2 are still in the code, with their tests. No node can
reach them, and they are yet to be deleted.
