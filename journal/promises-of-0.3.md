# Checking the promises of 0.3

The last section has the latest runs. Before it, the nodes in every run were a debug build of `d2fc28a5`. The machine had 32 cores, and a load average of 35 to 78 from
compilers and from the other runs, unless a row says otherwise. Each run's seed was written down before it began. No run
lost data or gave a wrong answer. Torture missed time limits in four of its seven runs with the new load.

## What the loads did not reach

A queue's host now decides last when a push also writes on another host, and a rerun now locks a setting only for
reading. Neither check from outside aimed at those paths. A plain push counted itself on its queue's own host, and no
variable was read by all and changed by few.

Both now have a **dock**: a queue, with two counters on another host for the number of its items and the sum of their
weights. Pushers only add to the counters, so they do not conflict there. A variable that each pusher rewrote would have
put them in a line, and hidden the path. A count alone would miss the halves of two different commits, so readers also
list the queue, in a branch that they undo, and compare the weights. Numbered pops give the queue's order, which must
agree with real time, with every reader, and with the setting that each push read.

A build that logged each decision showed that the path is taken. In one run of the promise check, 15,074 commits had a
decider, beside 15,906 calls that pushed, and up to 17 awaited a host's disk at once. A run of torture had up to 30 at
once.

| rule switched off in real nodes | promise check | torture |
| --- | --- | --- |
| `DeciderIsAskedLast` | caught (seed 4562): 185 violations of S14, and others | caught (4561) |
| `DecidersShowOnlyDurable` | **missed** (4563) | **missed** (4552) |

The second bug needs a leader to lose a decision in the milliseconds after a reader has seen it. Of these checks and the
simulator, only the simulator guards that rule.

## The promise check

Runs have five nodes unless they say otherwise. Those up to 4510 were told to deal each of their faults at least once.

| seed | faults and options | calls | pushes across hosts | changes of the setting | verdict |
| --- | --- | ---: | ---: | ---: | --- |
| 4501 | `crash` | 63,894 | 7,896 | 31 | O4 broken twice |
| 4502 | `power` | 158,620 | 24,029 | 104 | held |
| 4503 | `network` | 175,393 | 27,596 | 76 | held |
| 4504 | `folders` | 156,631 | 22,187 | 85 | held |
| 4505 | `twins`, 3 nodes | 121,259 | 25,485 | 83 | held |
| 4506 | `members restarts` | 154,303 | 25,601 | 80 | held |
| 4507 | `chaos --clocks` | 59,632 | 5,825 | 19 | held |
| 4508 | `--contention --grown`, which has no dock | 288,582 | | | held |
| 4509 | `crash power`, 3 nodes | 65,399 | 9,467 | 43 | O4 broken twice |
| 4510 | `detours joins`, 3 nodes | 330,323 | 68,662 | 211 | O2, O5 and E3 broken once each |
| 4511 | kills, pauses, cuts and power, with `--handles --pages --bulk --tls` | 96,090 | 10,219 | 29 | held |
| 4512 | kills and cuts, with `--languages python` | 78,082 | 8,633 | 30 | held |
| 1 | the untimed run of `scripts/test` | 10,700 | 2,561 | 6 | held |

O4 is the [known issue](../docs/known-issues.md#replicas-and-moving-nodes) that a restarted node waits for a dead one.
The fault `stop_beside_dead` always meets it. In 4510 a node was killed at the first flush of its join, and `tessel
remove --gone` was refused, since its empty host still waited for it. That is the same known issue. The host stayed
unserved, which ended the faults early, and a `resolve` then timed out, as it [may while any host is
down](../docs/known-issues.md#calls-that-wait-too-long). The Rust, Go, Java and TypeScript drivers, `--flood`, `--crowd`
and `absence` were not run.

## Torture

| seed | options | commits | pushes | changes of the setting | verdict |
| --- | --- | ---: | ---: | ---: | --- |
| 4550 | without the dock and the setting | 103,561 | | | held |
| 4551 | | 132,807 | 21,156 | 6 | P6: 3 standstills at the dock, of up to 4.2 s |
| 4552 | | 144,553 | 18,449 | 11 | P6: 8 standstills at the dock, of up to 3.0 s. P4: two wakes took 1.8 s |
| 4553 | 3 nodes | 78,492 | 12,139 | 5 | P6: one standstill at the dock, of 2.7 s |
| 4554 | | 134,242 | 16,506 | 5 | held |
| 4555 | 3 nodes, `--overload` | 93,531 | 11,357 | 4 | P6: 28 misses. The ten that it printed were at the dock, of up to 8.2 s. In its worst 10 s the flood had 8% of its rate |
| 4556 | at a load average of 11 to 36 | 168,731 | 19,765 | 9 | held |
| 4557 | the same | 169,481 | 21,632 | 21 | held |

**The standstills.** A reader or an unloader pops up to 32 items, one round trip each, and then reads on another host.
That is the [known issue](../docs/known-issues.md#calls-that-wait-too-long) of consumers that go one at a time. Here
such a body took 50 to 500 ms, so the queue kept a backlog, and about ten calls stood in its line. In the two
standstills of 4551 that were traced, the line kept moving. The call lost one or two attempts just after its pops, and
younger calls then passed it. That fits a call that has overrun its hold limit and gone to the back, but no log shows
it, and why it lost those attempts is not known.

The first suspect was the decider, since a read waits for decisions to be durable. Without faults the three builds below
ran side by side, and their readers were about as slow. The load was left as it was. Seeds 4556 and 4557 were added when
the machine had become quieter.

| nodes, about 10 s, seed 4571 | pushes | median push | median unload | slowest call |
| --- | ---: | ---: | ---: | ---: |
| `0be3218e` | 1,787 | 188 ms | 197 ms | 0.9 s |
| `d2fc28a5` | 4,187 | 18 ms | 253 ms | 0.9 s |
| the same, with no wait for the disk | 4,362 | 23 ms | 156 ms | 1.5 s |

A backlog also weakens torture's check, since it compares weights only while the queue has under 32 items, and changes
of the setting wait behind the readers. The promise check changed its setting far more often.

**The late wakes** were [traced and fixed later](bugs/old-timestamp-hides-a-durable-change.md).

## Spoilt runs

The first runs of 4501, 4502, 4505 and 4551 were started in the background of a shell that then ended. Workers that were
paused at that moment died, those with an exit status on record by `SIGHUP`, while the running ones lived. So all four
failed, for those workers' calls and exports. That of 4551 also had standstills at the dock of up to 6 s. Their checks
of the data held. Each was run once more under `setsid`, and those are the runs above.

## After the last fixes

102,200 fresh seeds passed at `76e1042d`: 9,200 in each of eleven modes from 7,000,000 on, and 1,000 with `--large`.
Two of torture's failed seeds were run again in release builds, to see what the fixes had changed and whether 0.2 does the
same. All used the new workers. The first two ran beside seventeen other clusters, and the next two beside each other.

| seed | nodes | verdict |
| --- | --- | --- |
| 4552 | `76e1042d` | P4: one wake took 1.8 s, as before. P6: one standstill at the dock, of 6.4 s |
| 4555 | `76e1042d` | 49 misses. All that it printed were P6 at the dock, but for [records left behind](bugs/repeated-releases-flood-the-hosts.md) |
| 4552 | `0be3218e` | held |
| 4555 | `0be3218e` | P6: 5 standstills at the dock, of up to 3.9 s |
| 4555 | `76e1042d`, with the limit on releases at 512 | 69 misses. All that it printed were P6 at the dock, of up to 8.8 s |

No run lost data or gave a wrong answer. But **the dock misses its time limits more often than with 0.2's nodes,** and
the late wake has been seen only with the new ones. Pushes that no longer take turns may simply outrun the readers, which
still do. That has not been shown, and both are open.

## Work queues, ranges, expiry, growth and the feed

These 24 runs were the first with all of those features together. **None that was judged lost data or gave a wrong
answer.** Sixteen held, six missed time limits, and two failed because the check's own programs do not expect a documented
error. Each seed and its options were written down before the run, and none was repeated. Some seeds have the numbers of
runs above, but other options.

Three ran side by side, on 32 cores with a load average of 100 to 240. The nodes were debug builds: A is `3d2f7c27` with
early versions of `830ed085`, `adb6ba19` and `4d4c47e3`, B is `0da02b86`, C is `2e0f8361` and D is `db6ab662`. Faults were
started for 60 s unless a row says otherwise. `elastic*` lacks `spread_anew`, which is documented to lose a consumer.
The usual load always waits on ranges, 64 to 78 times in each of the five runs where that was counted. Only Python's
workers ran.

| seed | build | faults and options | calls | verdict |
| --- | --- | --- | ---: | --- |
| 4501 | A | `crash power --nodes 3 --shelves --feed --pages` | 40,445 | held |
| 4502 | A | `elastic --nodes 3 --hosts 6 --shelves --each 1 --seconds 0` | 41,853 | held |
| 4503 | A | `--contention --nodes 3` | 146,120 | held |
| 4504 | A | `elastic* --nodes 3 --hosts 6 --shelves --feed --each 1 --seconds 0` | 41,237 | held |
| 4505 | A | `folders members --shelves --feed` | 53,417 | held |
| 4506 | A | `network --nodes 3 --shelves --feed` | 65,243 | held |
| 4507 | A | `chaos --nodes 3 --shelves --feed --handles` | 55,902 | held |
| 4508 | A | `--contention crash power --nodes 3 --each 0` |  | G2 and O2, once each. Its data was **not judged** |
| 4509 | A | `pairs --nodes 3 --shelves --feed` | 74,344 | held |
| 4510 | A | `twins joins --nodes 3 --shelves --feed` | 60,101 | held |
| 4511 | A | `restarts filling --nodes 3 --shelves --feed` | 86,074 | O1, 15 times |
| 4512 | A | `five --shelves --feed --tls --clocks` | 45,920 | G2: 2 snapshots, of up to 12 s |
| 4521 | A | `elastic --nodes 3 --hosts 6 --shelves --each 1 --seconds 0` | 56,712 | held |
| 4522 | B | `crash power folders --nodes 3 --shelves --feed` | 30,831 | G2: 14 calls, of up to 18 s |
| 4523 | B | `--contention chaos --nodes 3 --each 0` | 105,064 | held |
| 4524 | B | `elastic* --nodes 3 --hosts 6 --shelves --feed --each 1` | 49,330 | held |
| 4525 | B | `chaos --shelves --feed` | 25,597 | held |
| 4526 | B | `spread_anew --nodes 3 --hosts 6 --shelves` | 39,896 | held |
| 4527 | B | `network detours --nodes 3 --shelves --feed` | 33,097 | held |
| 4528 | C | `--contention --nodes 3` | 109,929 | `progress`: 94 calls, of up to 13 s |
| 4529 | C | `crash --nodes 3 --shelves --feed --bulk` | 17,580 | G2: 9 calls, of up to 29 s |
| 4531 | D | `crash power folders --nodes 3 --shelves --feed` | 33,665 | G2: 34 calls, of up to 27 s |
| 4532 | D | `elastic --nodes 3 --hosts 6 --shelves --each 1 --seconds 0` | 28,736 | held |
| 4533 | D | `--contention crash --nodes 3 --each 0` | 48,828 | `progress`: 147 violations |

**Slow snapshots.** In 4531 one took 24 s to open. Meanwhile 1,808 writes were begun that succeeded, and then twelve snapshots opened
together. The median wait was 0.6 to 1.1 s in five runs. That fits the rest of 128 times a pause, but no log shows the rests.
A cap on the rest would break G9's limit of 1%, so it was left. All five runs of `elastic` held.

**Other slow calls** were at the dock, large transactions of `--bulk`, the parkers' harmless writes, and in `--contention`
mostly `crowded` and `purses`. In 4522 the median call took 250 ms until node 2 was paused and lost its lead, and 70 ms afterwards.
No cause was established. The later builds missed more limits, while the machine's other work changed too.
So two more runs compared builds side by side: seed 4541, `--contention pause_one --nodes 3 --each 0 --seconds 25`. A time limit
cut both short while they were being judged, and their records were judged afterwards. Both broke only `progress`, A 70 times
and D 61 times. That points to the machine, and not to a change between the builds.

**The check's two gaps** were left as they are.

- In 4508, `full_disk` gave the workers of `--contention` the error `Full`, which they do not catch. The one that is a node
  exited, so the cluster never became healthy and there was no final state to judge.
- In 4511, full nodes lost the consumer. F2 allows that, but O1 takes each traceback of its `FeedLost` for a crash.

**`backup --follow` exits on `Full`.** In 4511 it was lost too, and a full disk then refused it as it began a new base. It
took one when it was started again, as a supervisor would start it. It does not wait for room by itself.

**`restore --at` by hand,** on builds A and D, with no fault but one kill of the follower. The cluster had ready, delayed,
leased, dead and remembered jobs, groups, expiring entries of a spread map and a record map, and a spread ordered map with an
index and a counter. Some were made before the base, and some after. Two moments were restored, onto three nodes and onto one.
Each equalled a snapshot of that moment, and every delay, lease and expiry had its remaining time to within 0.2 s. Afterwards
jobs came in order, a stored lease could be finished and freed its group, and short leases and entries ran out.
