# The journal

Why Tessel is as it is. Each entry gives a problem, the options with what they measured, the choice, and
the wrong guesses. Figures are of the commit and the machine that the entry names, and may have been overtaken.
[The architecture](../docs/architecture.md) says how things work now.

| the protocols | |
| --- | --- |
| [commit](commit.md) | one round across hosts, edits in the log, clocks, and when a host may forget |
| [host-split](host-split.md) | separating a host's commit kernel from its scheduler |
| [overload](overload.md) | repeating on events, measured timeouts, one budget, and which mechanisms could go |
| [jobs](jobs.md) | batches of pops, ordered queues, and a queue that everyone tries first |
| [exact-reads](exact-reads.md) | reading a counter that is never at rest |
| [progress](progress.md) | turns, convoys and queues, and the speed of hot data |
| [plain](plain.md) | why plain variables collapsed on many machines, and their ceiling |
| [parking](parking.md) | waking thousands on time, without a herd |
| [reclaiming](reclaiming.md) | reference lists against tracing, and what churn costs its neighbours |
| [replication](replication.md) | Raft when a disk may be old, and quick elections |
| [quorum](quorum.md) | a spare follower, committing on any two disks, and leaving a slow machine |
| [membership](membership.md) | moving copies while that is so |
| [backup](backup.md) | one state of a running cluster, and seeing inside a node |
| [divergence](divergence.md) | old folders after a restore, and comparing the replicas' states |
| [timers](timers.md) | timers as variables, leases on them, clocks that jump, and maps that free what is removed |
| [security](security.md) | TLS, and forged ids and stamps |

| around them | |
| --- | --- |
| [log](log.md) | a quick flush, and telling a torn write from damage |
| [wire](wire.md) | the encoding, the links between nodes, the event loop, and founding |
| [pieces](pieces.md) | large messages on slow links, logs that stop, and a log that one replica pinned |
| [worker](worker.md) | one retry loop for the library, Python and the simulator |
| [library](library.md) | what a round trip costs |
| [python](python.md) | the package, and the kinds of variable that came with it |
| [mistakes](mistakes.md) | forgotten awaits, unions, unknown fields, equal keys and dangling handles |
| [installing](installing.md) | the wheel and the second program, paths to variables, and the stored forms of dates and bytes |
| [upgrades](upgrades.md) | one format that only grows, finalising in two steps, a second build to test with, and dumps |
| [clients](clients.md) | Go, Java and TypeScript on one C ABI, and one conformance suite |
| [local-clusters](local-clusters.md) | ports, orphans and readiness |

| checking and measuring | |
| --- | --- |
| [bugs](bugs.md) | every bug that was found, and how |
| [simulator](simulator.md) | judging a seeded run in milliseconds |
| [model-check](model-check.md) | every order of a commit, on the shipped code |
| [torture](torture.md) | checking the promises from outside |
| [fault-runs](fault-runs.md) | lines for locks under overload, large commits, and a late enrolment |
| [benchmark-harness](benchmark-harness.md) | how the benchmarks keep their books |
| [baseline](baseline.md) | the first version that ran, and its figures |
| [dispatch](dispatch.md) | making the main benchmark fast |
| [lanes](lanes.md) | shared memory for local workers, and what it costs to wake one |
| [cores](cores.md) | giving event loops and workers their cores, and a cheaper wake |
| [cold start](cold-start.md) | slow handshakes, storms of probes, congestion and bare acknowledgements |
| [scale](scale.md) | tens of machines and a thousand nodes: packets, stragglers and a collapse |
| [quiet nodes](quiet-nodes.md) | when to spin, idle work that grew with the cluster, and several nodes on a large machine |
| [acknowledgements](acknowledgements.md) | fewer bare acknowledgements, and a trial of QUIC |
| [tail](tail.md) | reading in one round trip, and what each change did to the p99 on 80 machines |
| [node-cost](node-cost.md) | what a commit costs a node, and waiting less for memory |
