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

## Five languages, mixed releases, and where the new parts meet

These runs had six cores to themselves, one run at a time. Each seed and its options were written down before the run. **None lost data or gave a
wrong answer,** but the data of 5117, 5120 and 5135 could not be judged to the end. Build A is a release build of `edadd03d`. B is a test build of `116ab044`, which has
guesses, with the change of `ec7b00e5`, and C is one of `ec7b00e5`. `--old` names `0be3218e`. Runs have three nodes unless they say otherwise.

| seed | build | faults and options | calls | verdict |
| --- | --- | --- | ---: | --- |
| 5101 | A | `crash power --languages all --shelves --feed --pages` | 82,013 | G2: 2 snapshots, of up to 2.5 s |
| 5102 | A | `elastic --hosts 6 --languages all --shelves` | 68,934 | spoilt: three workers did not expect `Full` |
| 5103 | A | `network --languages all --feed` | 99,311 | G2: 7 calls, of up to 2.8 s |
| 5104 | A | `folders members --languages all --feed`, 5 nodes | 77,805 | G2: one call of 2.2 s |
| 5105 | A | `--contention` | 289,809 | held |
| 5111 | A | as 5112 | | a mistake in the new `--old` ended the check |
| 5112 | A | kills, pauses, stops, power, cuts and empty folders, `--old --feed --handles` | 140,982 | held |
| 5113 | A | `move_beside_full_disk move_hosts --hosts 6 --feed --handles --shelves`, 4 nodes | 132,239 | held |
| 5114 | A | `twins --replicas 5 --feed`, 5 nodes | 171,098 | G2: 5 snapshots, of up to 2.2 s |
| 5114 | B | the same, after the fix | 171,496 | held |
| 5115 | A | `--contention crash power` | 350,531 | the judge refused 20 puts that were rightly `Full`. The same record then held |
| 5116 | A | `restarts filling --shelves --feed --handles` | 139,953 | held |
| 5117 | A | `twins --old --feed --handles` | 236,114 | O2, after finalising: a pair waited for an operator |
| 5118 | A | `twin_keeps_note --feed --handles`, three times | 57,496 | held |
| 5119 | A | as 5102 | 92,166 | G2: 16 calls, of up to 3.2 s |
| 5120 | A | `chaos members --old --languages go,typescript --feed --handles`, 4 nodes | 38,558 | O1 and O2: a retired folder was refused |
| 5121 | A | the check and all five clients of `0be3218e`, on mixed nodes, with the faults of 5112 | 74,556 | held |
| 5122 | A | much the same, then finalised, and then the faults again | 113,445 | held |
| 5123 | A | `members pile_up flap --old --languages go --feed --handles`, 4 nodes | 140,138 | held |
| 5124 | A | `five move_hosts --hosts 8 --feed --handles --tls --clocks`, 5 nodes | 78,010 | held |
| 5131 | B | as 5101 | 98,678 | G2: a snapshot and two other calls, of up to 2.3 s |
| 5132 | B | `chaos --languages all --feed --handles` | 74,488 | G2: 5 calls, of up to 2.3 s |
| 5133 | C | `crash`, moves, joins and full disks, `--hosts 6 --feed --handles --shelves`, 4 nodes | 122,723 | held |
| 5134 | C | `network power_several rolling_restart --old --feed --handles`, 4 nodes | 165,893 | held |
| 5135 | C | `--contention crash power` | | spoilt: its workers had the package of A |
| 5151 | A | `tessel torture` | | 15 misses. The ten that it printed were P4: standing takes of 1.3 to 3.7 s, on slow links |

**Slow calls.** Ten more workers fill six cores. A read then took 20 to 40 ms, while 13% to 20% of the time still counted as idle, so the limit stayed at 2 s.
The calls that were printed were snapshots, or the dock's readers and unloaders, which are a known issue. Most came while the drivers were starting.
The snapshots had [a cause of their own](snapshots.md#what-failed), which is fixed. One or two stalled cuts can still earn a rest of over 2 s.

**Errors that the check did not expect.** The two gaps of the last section are closed, and 5102 found a third in the other languages' workers. They record a
call only once it has ended, so their crash left commits that the judge could not explain. Every complaint about a read, a receipt or a doubt named one of the three.
All these programs now go on after `Full`, and the judge asks for a fault that was filling the node which the error names. A consumer may be lost only after such a fault has begun.

**A pair waited for an operator (5117).** `twin_keeps_note` pauses one node for a second while another stops cleanly, and then replaces the third on
another machine. Since 0.3 the stop logs the paused node out, so the replacement rightly waits for `override --stopped`, although all three nodes are up.
With 0.2 it needed no one. [The third node's answer is no substitute](dead-nodes.md#wrong-guesses) for that word. So when `status` asks for it, the fault now kills the original and gives it, within the same time limit.

**A retired folder was refused (5120).** A node started on an empty folder with 0.3, and then on a copy that only 0.2 had used. Release 0.2 leaves nothing
by which to tell a copy, so this one counted as the retired original. The node exited with the file to delete. The changelog now says so, and the fault was left as it is.

**Two builds of one unreleased format (5135).** The workers of `--contention` ignore `$PYTHONPATH`, and so used an older package. A claim had since gained a field.
The nodes dropped each connection that sent one, and those workers' calls never ended. Format 0.3 was not yet frozen, so no release is affected.

**Guesses.** One client learnt to guess a setting, another changed it, and the first at once ran a body of one of 23 shapes. They only read, wrote
the same value, undid their writes, failed, parked, overflowed, deferred, or read a second variable. That ran on three layouts of hosts, twice, in each language. All 690 first attempts
saw the old value. Every call returned the new one, and none saw two states.

**The last release's programs.** Its guide, its README's example, its Python examples and its clients' READMEs run on the new packages, with two edits.
`picker.rs` needs `Serialize` on one struct, as the changelog says, and the npm package's file has a new version. Of its 708 Python tests, 80 fail. By their
names, they are expected failures that were fixed, tests of internals, or tests of the two rules that the changelog changes: holding `tx`, and reading back equal.
`lab/checkers/upgrade` took five nodes from `0be3218e` to A, back, on again and through finalising. No call of either release's clients failed, and the slowest took 131 ms.

**The simulator's rules.** `rules.rs` has lost no case since `0be3218e`. A test of a table in the documents became a test that some test names each rule,
and one story's calls start 5 ms apart, not 1. One rule, `DelaysRestart`, went with its mechanism, and `SpansIgnoreWallClock` took its test.

## The last build

The nodes were a release build of `38a893c3`, and the clients were test builds of the same sources. No run lost data or gave a wrong answer.

| seed | cores | faults and options | calls | verdict |
| --- | ---: | --- | ---: | --- |
| 5141 | 14 | `crash power --languages all --shelves --feed --pages --handles` | 204,365 | held |
| 5142 | 8 | joins, moves, new hosts, a full disk, a cut and an old folder, `--hosts 6 --languages all --shelves --feed` | 131,755 | held |
| 5143 | 8 | the check and all five clients of `0be3218e`, on mixed nodes and then finalised | 25,978 | held |
| 5135 | 6 | `--contention crash power`, now with the right package | 180,272 | held |
| | 6 | `lab/checkers/upgrade`, from `0be3218e` | 11,964 | held. The slowest call took 83 ms |
| 5152 | 6 | `tessel torture` | | **72 misses.** The ten that it printed were P4 |

So both runs of torture failed in the same way. While every link was slow, deferred takes from several sources stood beside items for over a second. The slowest wake of 5152 took 3.4 s.
That is a [known issue](../docs/known-issues.md#wakeups), and its cause has not been traced.
