# Model-checking the commit protocol

## The problem

A commit across hosts goes wrong, if it does, in one order of a dozen or two events. Seeds sample
those orders. A model tries them all, but a model written beside the code checks only itself.

## What was chosen

`tessel-model` runs the shipped `host::Leader`, `state::Overlay` and `gateway::Gateway` under
`stateright`, and nothing was added to them for it. A state is known by a hash of its `Debug` text, with
maps unordered and counters left out. That is slow, so each machine's step is run once and remembered,
and a state of the cluster is a handful of numbers.

Messages arrive in any order. Within a budget, a message is lost, a gateway times out or crashes, a worker
moves to the other gateway, a participant starts recovery, fences are swept, or a leader is cut off. Such a
leader goes on answering but can neither flush nor pass a lead check. Any prefix of its unflushed entries
reaches its successor, and it may linger to the end or resign.

The six promises are in `promises.rs`: all or nothing and once, in the logs; the worker is told the truth; no
leader, past or present, shows half a commit; none confirms a stale read; rivals are serializable by their
stamps; and once faults stop, all are answered and every record is forgotten.

## Results

No promise was broken. Each row is the arguments to `cargo run --release -p tessel-model --`. A list of
faults means any of them, in any order; `--any N` means up to N of any kinds. Times are for 4 threads of
a busy machine, in the test profile.

| transactions | faults | states | seconds |
| --- | --- | ---: | ---: |
| `one-host` | `--any 4` | 13,861,613 | 91 |
| `two-hosts` | `--any 2` | 1,518,347 | 9 |
| `two-hosts` | `failover recovery crash` | 11,575,892 | 105 |
| `two-hosts` | `failover resignation recovery` | 2,460,913 | 17 |
| `two-hosts` | `failover timeout crash` | 1,257,471 | 9 |
| `two-hosts` | `failover move sweep` | 707,811 | 4 |
| `two-hosts` | `crash recovery timeout` | 430,328 | 3 |
| `three-hosts` | `--any 1` | 205,630 | in the tests |
| `three-hosts` | `failover crash` | 925,748 | 7 |
| `three-hosts` | `move sweep` | 167,324 | 1 |
| `write-skew` (two rivals, two hosts) | `--any 1` | 1,888,664 | 15 |
| `overtaken` (by a one-host commit) | `failover crash` | 4,196,583 | 34 |
| `lost-update` (two rivals, three hosts) | `--any 1` | 1,256,218 | in the tests |
| `lost-update` | `failover timeout` | 3,354,444 | 25 |
| `one-host-convoy` (two riders) | `--any 2` | 6,997,348 | 50 |
| `convoy` (two riders, two hosts) | `--any 1` | 740,224 | in the tests |
| `convoy` | `sweep timeout` | 1,556,940 | 13 |

Four more were stopped unfinished after about two minutes, with nothing found, and prove nothing:
`convoy failover move`, `three-hosts failover recovery`, `two-hosts failover failover recovery` and `overtaken failover recovery`.
The tests take 14 s on two cores.

## That it can fail

`tests/commit.rs` switches off seventeen rules in turn, and demands a counterexample to a named promise for
each; `--without RULE` prints one. The deepest is for `AbsenceUsesReadIndex`, at about 19 steps. No rule guards
liveness, so that promise was tried by hand: a leader that never asks for recovery fails it in 8 steps, and
a gateway that ignores an early release in 9.

## Wrong guesses

- At first every reply stayed on the network until delivered, and three hosts with one fault made 920,313
  states. A reply that its gateway no longer awaits only says who leads, which the model lets it hear at any
  time anyway. Dropping those left 205,630.
- At first a transaction counted its applications on every participant. `DecisionRaisesClock` then went
  unmissed, because that write raised the clock too. Now a host that is only read from is only read from.

## What is left out

- **Raft.** A log is taken to keep what it committed, and a lead check to be right. Old and damaged disks are
  the simulator's. A leader that is in touch flushes at once: we argue, but have not checked, that a slower one
  differs only as a slower network would.
- **Time.** Timeouts are actions. The clocks in messages are wiped, probes for a leader are replaced by its word
  arriving at any moment, and no commit waits long enough to run out of patience or be `Unreachable`.
- **The worker** is a model of some twenty lines. It repeats its release on every new connection, where the
  shipped one does so only for a few seconds. So a record can stay for good, unseen by this check, if a gateway
  dies holding a release that it has long been unable to pass on.
- **Reads** are tried against every state but leave no trace, so what they do to clocks and lines is not explored.
- Turns, the forming of a convoy, parks, bags, queues, escrow under contention, overload, more than two transactions or gateways.
- States are told apart by 64-bit hashes, so there is a very small chance that one was skipped.
