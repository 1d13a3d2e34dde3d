# One check from outside, with two loads

**The problem.** Two checkers drove Tessel through the Python package. `lab/checkers/outside` (2,610
lines, "the second check" in older entries) started nodes on loopback, and could only signal them and
swap their folders. `lab/checkers/promises` (5,161 lines) has a network namespace and a disk for each
node. Each had its own cluster, faults, command line and page of documentation, so a change to a
node's flags had to be made twice. The first one's load never met a cut link or a power loss.

## The options

- **Delete `outside`, and add its few unique cases to `promises`.** This was the first guess, and it
  was wrong: few of its cases were shared. It alone has a model of every kind of variable, an exact
  search over counters and bags, workers that aim at the fast paths, a program that is a node, and
  a cluster that grew from one node.
- **Rewrite its load and its 16 checks for the record of `promises`.** That would leave one judge.
  But one judge finds fates by a counter for each task, and the other by a counter for each call, so
  every check and every planted flaw would be rewritten, and a weakened one would be hard to see.
- **Keep one harness, with two loads.** This was chosen. The load and its checks move unchanged to
  `promises/contention`. The cluster, the dealing of faults, the command line and the verdict are
  those of `check.py`. Either load can now meet any fault. It saves almost no lines, since the faults
  had to be ported, and there are still two formats of record.

## Where each case went

The old files are in `0be3218e`. `git diff -M 0be3218e -- lab/checkers` shows the moves.

| in `outside` | now, in `promises` |
| --- | --- |
| `load.py`, `model.py`, `jobs.py`, `specialists.py`, `worker.py`, `record.py` | the same files in `contention/`, unchanged |
| `safety.py`, `rounds.py`, `timing.py`: all 16 checks | the same, unchanged |
| `test_checks.py`: every planted flaw | the same, with one more test, of whom a fault excuses |
| `backups.py` | the same, but it asks for the current addresses |
| `__main__.py`: `Run`, `audit`, `watch_machine` | `contention/run.py` |
| `__main__.py`: `judge`, with "no call of a load succeeded" | `contention/verdict.py`, unchanged |
| `faults.py`: `Workers`, with `kill_worker`, `pause_worker`, `kill_specialist`, `pause_specialist`, `kill_scheduler` and `kill_program_node` | `contention/crew.py` |
| `faults.py`: `kill_node`, `pause_node`, `stop_node`, `empty_disk`, `old_disk`, `kill_two`, `pause_two`, `kill_all`, `outage`, `kill_seat`, `pause_seat`, `restart_beside_dead`, `bad_disk_beside_dead`, `earlier_stop_beside_dead` | `stops.py`, with the same names, steps and durations, as the scenario `stops` |
| `move_node` | `stops.move_and_back` |
| `save_folders` | `stops.save_folders`, before the first fault as before |
| `growth.py`: `grow`, `is_settled` | `Cluster.grow` and `Cluster.is_settled`, with `--grown` |
| `lone_folder`, `drain_node` | `stops.lone_folder` and `stops.drain_and_undrain`, as the scenario `growth` |
| `Stuck`: a node stopped by itself | promise O1, by `Run.notice_exit` |
| `Stuck`: not healthy in 120 s, no new address shown, no override in 30 s, not settled in 120 s | O2, O6, O10 and O5, with the same limits |
| `Stuck`: a worker failed, or its calls did not end | G2, by `Run.go_contend` |
| a fault's `excuses` | `verdict.excuses`. `["all"]` is `severe`, and a paused node's address is in `paused`. It still lasts until the cluster is healthy |
| the nodes' settings | `contention.run.NODE_FLAGS`, and `--reclaim-every 2` |
| `scripts/check-outside`, `--tessel`, `--faults A B`, `--recheck` | `check.py --contention`, `$TESSEL`, `check.py --contention A B`, `judge.py FOLDER` |
| `--address`, `--grown`, `--nodes`, `--workers`, `--seconds`, `--seed`, `--untimed`, `--folder` | the same flags |
| the short run in `scripts/test` | `scripts/test-promises contention`, with the same faults, nodes and workers |

## What differs

- **It needs root to deal faults.** Without root, `scripts/test` runs this load with `--address`, so
  only its workers meet faults, where a node used to be paused and given an old disk. `--address` and `tessel torture` need no root.
- **It is stricter in three ways.** A node must exit within 8.5 s of SIGTERM, where it had 120 s. An
  order to drain is retried for 20 s, and only if it changed nothing. A panic, a traceback or a
  divergence in a node's log fails the run.
- A moved node gets a new port, where it got a new IP address. The scenario `twins` changes the IP address.
- Each worker runs on the machine of its first node, so it uses shared memory only with that node.
- The nodes' disks are loop devices in memory, so flushes are quicker.
- Faults are 0.3 to 2.5 s apart, where they were 1 to 2 s, and `--seconds` defaults to 90, not 60.
  Old seeds deal other faults.

## A review by someone else

Every fault, duration, excuse and check was compared with the old files. The fold itself lost only the faults of nodes on a machine without root. Later,
`is_settled` came to accept any number of replicas from three up, for the sake of the directory's five. It asks for exactly three again, of every other host.
And `restart_beside_dead` no longer gives an override, which is stricter, so this load now meets one only in the scenario `restarts`.

## How the fold was tried

On the release build of `0be3218e`, with `--untimed` on a busy machine, these found no violation:
all 17 faults on four grown nodes (481,025 calls), the short run, `--address`, and `isolate` with
`power_one`, which this load had never met. A kept record with one balance changed failed `bank`.
