# The journal

The journal says why Tessel is as it is. Each entry gives a problem, the options with what they
measured, the choice, and the wrong guesses. [The architecture](../docs/architecture.md) says how
things work now.

An entry is **current** if the code still follows its choice, **partly** current if a later entry
replaced some of it, and **history** if it only records what was once measured. In every entry, the
figures are of the commit and the machine that it names. Older entries use older words, such as
*turn*, *mark*, *convoy* and *mirror*, which [a list of words](words.md) translates.

| the protocols | about | status |
| --- | --- | --- |
| [commit](commit.md) | one round across hosts, mutations in the log, clocks, and when a host may forget | current |
| [structure](structure.md) | crates without cycles, the gateway's state machine, and one module for each shape | current |
| [decider](decider.md) | a queue's host that commits last, so that pushes across hosts do not conflict | current |
| [host-split](host-split.md) | separating a host's commit kernel from its scheduler | current |
| [overload](overload.md) | repeating on events, measured timeouts, one budget, and which mechanisms could go | current |
| [cost-of-0.5](cost-of-0.5.md) | the benchmarks of 0.4 beside the fixes of 0.5 | current |
| [order-of-jobs](order-of-jobs.md) | keeping jobs in order across hosts without clocks, and which votes are logged | current |
| [jobs](jobs.md) | batches of pops, ordered queues, and a queue that everyone tries first | current |
| [work-queues](work-queues.md) | priorities, ids and groups as cells of a bag, and a comparison with `SKIP LOCKED` | current |
| [hot-data](hot-data.md) | what ordered queues, a rush queue, a setting and records cost dispatch | current |
| [deferred-operations](deferred-operations.md) | takes and additions that the host runs, standing claims, and the look at a rush queue | current |
| [lock-storms](lock-storms.md) | four ways in which calls drove one another to take locks on busy keys | current |
| [real-dispatch](real-dispatch.md) | why a change of a setting stalled every call; leases; items that refer to a third host | current |
| [writing-a-setting](writing-a-setting.md) | a setting's writer that waits for its readers, a rush queue that decides, and readers that hold no votes | current |
| [copies-and-counter-fields](copies-and-counter-fields.md) | a setting that costs no message, and stock in records that moves by escrow | current |
| [overrides](overrides.md) | logging an override as a gap in terms, and voiding the copies and lists that rested on a lost log | current |
| [exact-reads](exact-reads.md) | reading a counter that is always changing | partly: gaps and bars are now one read barrier, and its admission was replaced by [overload](overload.md) |
| [progress](progress.md) | locks, batches and queues, and the speed of hot data | partly: lease renewals and the old admission were replaced by [overload](overload.md) |
| [plain](plain.md) | why plain variables collapsed on many machines, and their ceiling | partly: its windows were replaced by [overload](overload.md) |
| [second-look](second-look.md) | keeping a parked call asleep when a failover or a purge only seems to change what it read | current |
| [parking](parking.md) | waking thousands on time, without a stampede | current |
| [sponsors](sponsors.md) | enrolments that do not grow as workers times hosts | current |
| [reclaiming](reclaiming.md) | reference lists against tracing, and what churn costs its neighbours | current, except for its first design |
| [replication](replication.md) | Raft when a disk may be old, and quick elections | partly: see [quorum](quorum.md) for who is sent what, and [overload](overload.md) for timeouts, and [two processes as one node](bugs/two-processes-as-one-node.md) |
| [two-machines](two-machines.md) | commits wait for a second machine, and repairs do not | history: [founding](founding.md) replaced it |
| [founding](founding.md) | a cluster is on one machine or on three and more, and stays so; why witnesses went | current |
| [quorum](quorum.md) | a spare follower, committing on any two disks, and leaving a slow machine | current |
| [slow machines](slow-machines.md) | leaving a slow network, going only where there is room, and three ways to flap | partly: see [evidence-of-slowness](evidence-of-slowness.md) |
| [evidence-of-slowness](evidence-of-slowness.md) | judging a machine by its last four seconds, and what stolen CPU looks like to a loop | current |
| [tempo](tempo.md) | quicker elections for a busy host, fewer heartbeats for an idle one, and what a kill costs other calls | current |
| [moving-to-another-node](moving-to-another-node.md) | what it costs when a dead node's workers all reconnect: needless dials, and holds as bitmaps | current |
| [bystanders-of-a-failover](bystanders-of-a-failover.md) | why a failover slows the calls that do not need the dead node | current |
| [membership](membership.md) | moving replicas when a disk may be old | current |
| [admission](admission.md) | one rule for when a restarted replica takes part, its exhaustive search, and what no rule can tell apart | current |
| [dead-nodes](dead-nodes.md) | restarting beside a dead node: five replicas, and logging a member of three out | current |
| [planned-stops](planned-stops.md) | bringing a pair back after reboots, though another boot may be a clone's | current |
| [clean-stops](clean-stops.md) | restarting a node while another is dead, though its disk may be old | history: [the note was unsafe](bugs/spent-stop-note.md), and is gone |
| [addresses](addresses.md) | changing addresses without the directory, and two copies of one folder | partly: [runs](bugs/two-processes-as-one-node.md) now keep two copies apart |
| [backup](backup.md) | one state of a running cluster, and seeing inside a node | current |
| [snapshots](snapshots.md) | reading one state without locks, and rerunning slow readers on it | current |
| [ordered-maps](ordered-maps.md) | trees beside a hash table, inboxes for busy leaves, and waiting on a range | current |
| [commuting-removals](commuting-removals.md) | keeping entries in inboxes while a crowd removes them, for an index on a status | history: it starved some calls, and was undone |
| [altering-maps](altering-maps.md) | changing an ordered map's indexes and layout while it is in use | current |
| [rota](rota.md) | wide batches, turns at a busy key and prefetching what follows a range, which all lost; `orders` on PostgreSQL | current |
| [busy-sku](busy-sku.md) | the turn of a busy key, its limit, and the calls that waited beside it needlessly | current |
| [partitions](partitions.md) | a range that uses one host, and one that reads only some fields | current |
| [listed-keys](listed-keys.md) | checking that each listed key finds its own entry | current |
| [old-orders](old-orders.md) | refusing the ranges that the order of 0.3 would spoil, and rebuilding a map in place | current |
| [feed](feed.md) | a feed of whole transactions, and restoring to any moment | current |
| [divergence](divergence.md) | old folders after a restore, and comparing the replicas' states | current |
| [elapsed-time](elapsed-time.md) | the clocks that delays and leases go by | current |
| [timers](timers.md) | timers as variables, leases on them, clocks that jump, and maps that free what is removed | current |
| [cost-of-0.4](cost-of-0.4.md) | what the fixes since 0.3 cost in speed | current |
| [upgrades](upgrades.md) | one format that only grows, finalising in two steps, a second build to test with, and dumps | current |
| [dropping 0.3](dropping-0.3.md) | what was deleted with the formats before 0.4, and when a format is frozen | current |
| [edited files](edited-files.md) | deriving or checking all that is in a dump, a settings file or a path | current |
| [security](security.md) | TLS, and forged ids and timestamps | current |
| [reader role](reader-role.md) | a certificate that only reads and holds up no writer, and the log of who changed what | current |
| [watch-leases](watch-leases.md) | one lease in place of five checks on a parked call's host | current |
| [enrolling-again](enrolling-again.md) | keeping workers' handles through an override | current |
| [losses-without-a-fix](losses-without-a-fix.md) | the losses of handles that are left, and why | current |
| [numbering-requests](numbering-requests.md) | why a gateway gives each request its own number | current |
| [layouts-and-epochs](layouts-and-epochs.md) | keeping an ordered map's writers to the layout that is in force | current |
| [bounded-turns](bounded-turns.md) | counting the work in a turn, slicing long work, and the loops that remain | current |

| around them | about | status |
| --- | --- | --- |
| [log](log.md) | a quick flush, telling a torn write from damage, and blocks that are never rewritten | current |
| [full nodes](full-nodes.md) | refusing growth before a disk or memory fills, and how much to keep back | current |
| [wire](wire.md) | the encoding, the links between nodes, the event loop, and founding | partly: timed repeats were replaced by [overload](overload.md) |
| [pieces](pieces.md) | large messages on slow links, logs that stop, and a log that one replica pinned | current |
| [preloading](preloading.md) | sending a large commit's values ahead of its log entry | current |
| [worker](worker.md) | one retry loop for the library, Python and the simulator | current |
| [guesses](guesses.md) | answering a body's first reads from memory, and what a wrong guess may not do | current |
| [idioms](idioms.md) | the rates of sixteen ordinary idioms, and why five are slow | current |
| [joined-reads](joined-reads.md) | reads that a body starts together, in one request | current |
| [short-path-in-the-worker](short-path-in-the-worker.md) | what a freshly woken worker pays for, and what each cut gained | current |
| [waking-cold](waking-cold.md) | why aligned code and huge pages make a woken worker cheaper, and what else was tried | current |
| [library](library.md) | what a round trip costs | current |
| [python](python.md) | the package, and the kinds of variable that came with it | partly: the native half is now shared with the other [clients](clients.md) |
| [mistakes](mistakes.md) | forgotten awaits, unions, unknown fields, equal keys and dangling handles | partly: [stored coroutines](bugs/stored-coroutine.md) are now searched for, and [keys](bugs/equal-keys-miss.md) have one encoding |
| [python-values](python-values.md) | reading each Python write back, and keeping unknown and unchanged fields | current |
| [python-holders](python-holders.md) | committing only when nothing holds `tx` | current |
| [unknown-fields](unknown-fields.md) | finding what a read has lost, and why Rust's reads need `Serialize` | partly: [lossy-types](lossy-types.md) has replaced its memory of records |
| [lossy-types](lossy-types.md) | refusing every write of a type that has lost a field or rounded a float | current |
| [installing](installing.md) | the wheel and the second program, paths to variables, and the stored forms of dates and bytes | current |
| [clients](clients.md) | Go, Java and TypeScript on one C ABI, and one conformance suite | current |
| [client-speed](client-speed.md) | native plans for Python's types, and which thread does a client's I/O | current |
| [calls-by-name](calls-by-name.md) | `tessel top`: timing whole calls cheaply, and naming the keys that they conflict on | current |
| [manual](manual.md) | which document each fact belongs in | current |
| [local-clusters](local-clusters.md) | ports, orphans and readiness | current |
| [one-comparison](one-comparison.md) | judging every read by what it would store, and what that costs Rust and Python | current |
| [what-the-guard-cannot-see](what-the-guard-cannot-see.md) | the rewrites and indexes that no comparison can judge | current |
| [comparing-in-go-and-java](comparing-in-go-and-java.md) | the same comparison in those clients | current |
| [required-fields](required-fields.md) | indexes on fields that a type reads with a default | current |
| [opening-0.6](opening-0.6.md) | freezing 0.5, and what was deleted with the support for 0.4 | current |

| checking and measuring | about | status |
| --- | --- | --- |
| [bulk](bulk.md) | `get_many`, `insert_many`, loads on many threads, and scans of record maps | current |
| [expiry](expiry.md) | entries of a map that expire, and where their deadlines are kept | current |
| [bugs](bugs/README.md) | every bug that was found, and how | current; open bugs are marked, and its last section lists what is not explained |
| [small-print](small-print.md) | where the documents have caveats, and which of those no fix can remove | current |
| [planted-bugs](planted-bugs.md) | 24 bugs planted outside the commit protocol, and which tests caught them | current |
| [loosened-checks](loosened-checks.md) | a second reader's verdict on each check that 0.3 loosened or 0.4 changed | current |
| [simulator](simulator.md) | judging a seeded run in milliseconds | current |
| [model-check](model-check.md) | every order of a commit, on the shipped code | current |
| [torture](torture.md) | checking the promises from outside | current |
| [one-outside-check](one-outside-check.md) | folding two checks from outside into one, case by case | current |
| [old-bugs-on-0.5](old-bugs-on-0.5.md) | what the programs for the bugs of 0.2, 0.3 and 0.4 show on 0.5, and which set-ups it refuses | current |
| [families-of-0.4](families-of-0.4.md) | the check, the test and the attempt to break it, for each rule that closed a family of 0.4's bugs | current |
| [pgo](pgo.md) | building the node and the clients' library with a profile | current |
| [test-stages](test-stages.md) | running the tests side by side, on the shipped configuration | current |
| [first-checks](first-checks.md) | the first runs of the checks, on one machine and on seventeen | history |
| [fault-runs](fault-runs.md) | wait queues for locks under overload, large commits, and a late enrolment | current |
| [promises-of-0.3](promises-of-0.3.md) | what the checks from outside gained for 0.3, and every run of them | current |
| [checking-deferred-operations](checking-deferred-operations.md) | how the checks from outside judge results that no body sees, and what their runs found | current |
| [benchmark-harness](benchmark-harness.md) | how the benchmarks keep their books | current |
| [baseline](baseline.md) | the first version that ran, and its figures | history |
| [dispatch](dispatch.md) | making the main benchmark fast | partly: its admission and recall were removed by [overload](overload.md) |
| [lanes](lanes.md) | shared memory for local workers, and what it costs to wake one | current |
| [cores](cores.md) | giving event loops and workers their cores, and a cheaper wake | current |
| [cold start](cold-start.md) | slow handshakes, storms of probes, congestion and bare acknowledgements | partly: see [overload](overload.md) and [acknowledgements](acknowledgements.md) |
| [scale](scale.md) | tens of machines and a thousand nodes: packets, stragglers and a collapse | history: its collapses led to [overload](overload.md) |
| [quiet nodes](quiet-nodes.md) | when to spin, idle work that grew with the cluster, and several nodes on a large machine | current |
| [acknowledgements](acknowledgements.md) | fewer bare acknowledgements, and a trial of QUIC | both are deleted |
| [fleet-of-0.3](fleet-of-0.3.md) | 29 runs on 10 to 80 machines: admission on a starved machine, and the loop's settings | current |
| [thousand-nodes](thousand-nodes.md) | 1,000 nodes on one machine and on 167: what grows, and two collapses | current |
| [fleet-of-0.5](fleet-of-0.5.md) | 1,000 nodes and 80 machines with 0.5: how two slow machines brought down the rest, the tail, and failovers | current |
| [where-the-time-goes-on-many-machines](where-the-time-goes-on-many-machines.md) | the main job on 80 machines and 1,000 nodes: its phases, its limit, the causes of its tail and late wakeups, and what did not help | current |
| [hops](hops.md) | a transfer hop by hop on 24 and 80 machines, and a dozen settings that changed each second | current |
| [tail-of-0.6](tail-of-0.6.md) | releases 0.5 and 0.6 in turn on 80 machines, and where the time goes in each | current |
| [what-pays](what-pays.md) | lending, prefetches, the quick tempo, shared reads and aligned code, each timed alone | current |
| [suspicion](suspicion.md) | why a weak minority brought a large cluster down: the retry budget, patience, gossip of leaders and waiting acknowledgements | current |
| [tail](tail.md) | reading in one round trip, and what each change did to the p99 on 80 machines and on 32 cores | current |
| [first-figures](first-figures.md) | every run behind the first full performance page | history |
| [figures-of-0.2](figures-of-0.2.md) | the runs made while 0.2 was built, against their targets, and the claims that did not last | history |
| [figures-of-0.3](figures-of-0.3.md) | the runs of 0.3 on one machine, beside 0.2 and against their targets | history |
| [last-figures-of-0.3](last-figures-of-0.3.md) | the last runs on 32 cores, beside 0.2, the floor and the peers | history |
| [placement](placement.md) | planning among 1,000 nodes, replacing dead ones, and moving hosts by load | current |
| [spreading-anew](spreading-anew.md) | giving a collection new parts while programs use it | current |
| [node-cost](node-cost.md) | what a commit costs a node, and waiting less for memory | current |
| [last-trials-on-32-cores](last-trials-on-32-cores.md) | static workers, loops that do not rest, and what stands in the way of 200,000 | current |
| [cores-of-a-node](cores-of-a-node.md) | three designs for a node on several cores, and a loop that does not spin beside a crowd | current |
| [short-path-in-the-node](short-path-in-the-node.md) | fewer cache misses, allocations and turns in the event loop, and what each gained | current |
| [counting-instructions](counting-instructions.md) | an exact measure of what a commit costs the nodes, prefetching for many inputs at once, and a codec that lost | current |
| [figures-of-0.5](figures-of-0.5.md) | the runs of 0.5 on 32 cores, beside the limit, the peers and an earlier commit | history |
| [figures-of-0.6](figures-of-0.6.md) | the runs of 0.6 on 32 cores, in turn with 0.5 and beside PostgreSQL | current |
| [where-the-time-goes](where-the-time-goes.md) | the main job at full size, beside the limit: each phase, each thread, and who is last | current |
