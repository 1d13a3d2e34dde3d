# Bounded turns

**The problem.** One thread runs a node, and its heartbeats leave only at the end of a turn. Some work in a turn grew with the load. A long turn then cost the
leader its lead, and the next leader did the same work again. Outside tests of 0.5 showed seven such cases within the documented limits, and a reading found about thirty more loops.

**The aim.** No turn's work grows with the data, or with the number of workers, parks, watches, handles, jobs or outcomes. It may grow with the nodes and hosts, and with the
inputs that the turn is given. Six of the seven cases are fixed, and [some loops remain](#the-loops-that-remain).

## The check

The first design wrapped every long-lived table in a counting type, and banned bare maps with Clippy. That would have touched 77 files, and still missed a loop over a `Vec`, a drop or a hash table's growth.
Hardware counters are not there in CI, and Callgrind cannot cheaply report each of a million turns.

So the compiler counts. `scripts/limits` builds the simulator with LLVM's SanitizerCoverage, which stable Rust can switch on, and which calls one function from every basic block.
That function adds one to a counter (`lab/sim/src/meter.rs`). Each load of `lab/sim/tests/turns.rs` runs at one size and at four times that, with the shipped allowance. It fails if its longest turn
has tripled, and is then run again to print the stack halfway through that turn. At its first run it also named `Parking::set_deadline`, which nobody had meant to convert.
It compares two sizes because an absolute bound would change with the compiler. Its build takes about ten minutes of CPU, and its loads under a minute.

The first counter overflowed its stack: `LocalKey::set` was not inlined, and so was itself counted.

| load | sizes | thousands of blocks in the longest turn, before | after |
| --- | --- | ---: | ---: |
| as many jobs as parked claims | 1,000 and 4,000 | 148,381 and 2,493,900 | 6,303 and 18,973 |
| half as many jobs | the same | 34,665 and 571,591 | 3,218 and 10,071 |
| a new leader of empty maps | 10,000 and 40,000 | 183 and 870 | 9 and 8 |
| the sweep of idle watches | 5,000 and 20,000 | 1,865 and 7,978 | 219 and 219 |
| a new leader of watched keys | 20,000 and 80,000 | 5,581 and 23,849 | 2,404 and 2,403 |
| a dead worker's parks of 25 keys | 1,000 and 4,000 | 1,926 and 8,248 | 570 and 570 |
| a dead worker's pins | 10,000 and 40,000 | not run | 504 and 214 |
| a write that wakes parks of 25 keys | 1,000 and 4,000 | 1,730 and 8,755 | 897 and 1,263 |
| a write that wakes parks of one key | 10,000 and 40,000 | 3,232 and 14,471 | 2,723 and 4,773 |
| exports that run out | 5,000 and 20,000, and then twice those | 1,792 and 8,545 | 2,803 and 3,871 |

The claims may grow in proportion, since a turn serves up to 16,384 keys of requests, and all of these fit in one.

## What was built

**An `Allowance` of 8,192 steps** (`base/src/allowance.rs`), where a step is about one key. Long work keeps a cursor, and goes on while its owner's allowance lasts. Background work gets 512 steps
every 10 ms. Half of all seeds run with an allowance of one step or eight, so that faults come between slices.

The design had one allowance for the node, with three classes and least shares. What was built has one for each owner: the gateway's parking, and in each leader the search for jobs, the release of wide locks and two sweeps.
An allowance knows its turn by the time, so nothing is passed down from `Node::poll`, it works in a loan, and no owner can starve another. The sum grows with the hosts that a node leads, which the aim allows.
The slices of timers, alarms, purges and trimming stay as they were. They wait for the log and not for the next turn, so to move them would have deleted nothing.

| loop | now |
| --- | --- |
| `Scheduler::free_job` | Claims search exactly until they have passed over an allowance of jobs. The rest of that turn's claims share a list of spare jobs, each of which is checked again when it is used. |
| `Purger::new`, `start_round` | The heap has an index of the tables with tombstones. |
| the host's `Watches::sweep` | It is background work, with a cursor over an `IndexMap`. A B-tree would have slowed the lookup that every write makes. |
| `Watches::on_new_leader` | A watch is renewed when it is next used, or else by a walk with a window of 8,192 keys. Hosts take turns. |
| `Gateway::handle_left` | A connection's parks are kept apart from its other requests, become orphans at once, and are dropped in slices. Five other scans of a connection's requests no longer visit them. |
| `Parking::on_versions`, `poll`, `wake_early` | Parks are compared with a report, woken and put off in slices. |
| `drop_pins_of` | A background pass drops the pins of sessions that are not enrolled. Each new leader makes one. |
| `expired_exports` | A period begins with a pass over the exports, a page in each turn. |

No safety rule rests on the end of a slice, and no format has changed.

### Wrong guesses, and options not taken

- **An index of free jobs** was the plan. But the order of claims is a merge of groups' turns, which every commit changes, so a lasting cursor would be reset all the time. To make claims wait once a few hundred jobs
  are reserved would have limited the number of slow claimers.
- **Comparing parks came before waking them,** at first. A sweep's report for a key of a million parks would then have held up every other wakeup on that gateway.
- **A window of four slices** was to wake old parks sooner. The oldest of 600,000 watches woke its call 1.9 s after a write, against 2.0 s with one slice, and bystanders' wakeups took up to 0.70 s, against 0.38 s.
  So the window is one slice, though that costs a round trip for each. Before, that call woke at once, since the write itself had waited while the nodes stood still.
- **The last resort was not built.** It would double the election timeout after three short terms. Three ordinary faults in a row would then make the fourth failover take over a second,
  and none of these loads now needs it.
- Heartbeats from another thread would keep the lead of a node whose loop has hung. Slices by elapsed time would not replay. `async` tasks would hold borrows of the state across their yields.

## On real nodes

These are the outside tests' programs, on three nodes of a release build without LTO. Each is one run, on five or eight reserved cores of a machine with a load average of 40 to 140. Under half a second of CPU was stolen in any run.
The four million maps and the exports ran before the slicing of reports and pins was added. A node logs a turn of over 250 ms, and none logged one afterwards. The figures with a star are the outside tests' own.

| load | before | after |
| --- | --- | --- |
| 10,000 jobs for parked claims | 19 s, 38 moves of leads, a bystander's commit of 6.9 s | 1 s, no move, 0.10 to 0.28 s |
| 30,000 | | 4 s, no move, 0.45 s |
| a pause of the leader of 4 million maps | 10 to 28 leaders* | 2 leaders (away and home), a commit of 0.22 s |
| 800,000 idle watches | commits of 3 to 7 s* | 0.03 s |
| a failover with 600,000 watches | 6 moves, a commit of 2.5 s on another host | one move, 0.10 to 0.32 s |
| the exit of a worker with 40,000 parks of 25 keys | a turn of 0.99 s, 4 moves | no move, a commit of 0.01 s |
| exports that run out together | 19 leaders for 1.5 million* | no move for 1.2 million, all reclaimed in 70 s (on shared cores) |

By `lab/cost` under Callgrind, a commit of `dispatch` took 83,100 instructions before and 82,400 after, with the same digest of every byte sent.

## The loops that remain

All are from reading, but for the one that has a test.

| grows with | where |
| --- | --- |
| handles | `Holds::roots`, whose pages need a new message, and `RootSet::add`; `Holds::to_deposit`, `expire`, `quiet_among` and `holders_of`; the drop of a session's `VarSet` |
| workers | `inherit_enrolments`, which has an expected failure in `turns.rs`; `Sessions::renew_fallbacks`, `waiting`, `count_waiting`, `arrivals` and `has_open_commit` |
| outcomes | `Participant::inherit` and `sweep`; `Orphans::review`, `forget` and `needed`; `results::of_sessions`; `HostedReplica::status`; `Pinned::open` and `prepared` |
| reserved jobs | a pass for each claim that follows its attempt's own writes; one pass in each turn, in `Spares::list` and in the watches' `free_jobs` |
| watches | the host's `drop_subscribers` and `end_watches_on_deleted`; the drop of a deposed leader's tables |
| parks | `Parking::parked_on`; passing once over the orphans that are due; `reruns_of` and `Scheduler::calls_of`, at each close |
| calls with locks | `hurry_lock_holders`, `keys_in_use` and `over_lock_limit`; the host's `Leases::sweep` and `Waiters::sweep`; `Scheduler::awaited` |
| open requests | `Respite::withdraw`, `uncount_large`, `undecided_refs`; `Transport::oldest_votes`, `doubt_node` and `redirect`; a backlog past `MAX_WAITING_KEYS` or `MAX_WAITING_REQUESTS` |
| variables | `Barrier::close`; `Server::validate`; the start of each pass of `Compaction::advance`; `find_names` |
| guards and counts | `send_looks`; `Extremes::sweep` |
| any large hash table | its growth, as of `Parking::parks` |

The ladder of real runs, which would grow each dimension tenfold up to its limit and report the longest turn in CPU time, was not built. So the target of 50 ms has not been measured.
