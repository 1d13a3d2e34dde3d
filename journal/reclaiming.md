# Reclaiming

**The problem.** A million remote references are made and dropped each minute, holders crash, and a
paused one must find everything an hour later. Cycles cross hosts.

## Reference lists, not a trace

The first design traced the whole cluster every 20 s, from one node, and any failure abandoned the trace. We had chosen it because cycles
need a trace anyway. It was safe, but did not scale. With a list of 4 million links and a restart every 30 s, ten traces in a row failed.
From 8 million variables it burnt a core while idle. One absent host kept all older garbage, everywhere. So we built two successors.

**An incremental trace that outlasts failures** (`e2dbfbb`). Bright marks are kept for a cycle of several traces, as in a generational
collector. A trace that meets a restart goes on from where the last one stopped, and only the marks for a host with a new leader are sent again.
Once the heap is marked, the cycle's other traces scan only what has been written. It took 300 lines, and passed 2,000 seeds.

**Reference lists, with trial deletion** (`reclaim/mod.rs`). Each host lists who refers to its variables, and examines only what its suspects lead to.

These are single runs on 8 nodes, on 24 cores that other work kept at a load of 50 to 170. So counts can be trusted, but times and CPU are poor.

| | incremental trace | reference lists |
| --- | --- | --- |
| `churn` for 120 s, with faults: freed in use, and leaked | 0 and 0 | 0 and 0 |
| time to reclaim: median, longest | 131 s, 240 s | 62 s, 175 s |
| node CPU for each commit | 265 µs | **668 µs** |
| `dispatch` at 5,000 a second: node CPU for each commit, in two runs | 180 and 153 µs | 172 and 193 µs |
| `heap` of a million, a restart every 20 s: small cycles | 48 s | 53 s |
| the list, once it has lost its name | **still there after 300 s** | 40 s |
| `heap` of ten million: small cycles | not run | 133 s |
| the list | not run | **4.47 of its 5 million links had gone after 300 s** |
| bytes for each variable and replica | not run | **205**, from 310 to 380; the aim was 160 |
| cores, under the benchmark's light traffic | 0.44 (at a million) | **0.66** (0.45 at a million); the aim was 0.3 |

A loaded machine is hardest on the trace, whose every link waits for another node to be scheduled. The tails of `dispatch`, alone or beside `churn`,
were seconds with either design, and say nothing. The three misses at ten million are still to be measured on a quiet machine. Of the 205 bytes,
80 are the link's value, 32 its cell and birth, and about 30 the trees, whose blocks are an eighth full when a worker spreads its variables over eight hosts.

We kept the lists. The trace still pays a round trip for each link of a list that crosses hosts, must mark everything again before it can
free anything old, passes through one node, and keeps all older garbage while any host is away. No tuning removes those.

The lists have a price:

- A commit that first stores a reference at another host has one more participant, and a worker enrols at each host where it uses references.
- A write that adds or removes a reference to the head of a large structure has that structure examined again, unless a name refers to the head.
- A list only grows, so a variable that many hosts have referred to is examined at all of them. A restored variable has no list, and is examined at every host.
- Garbage that is too large for one collection goes a stretch at a time. A single *cycle* that large needs one collection with no failover among its hosts.

### Messages

From the simulator (`tests/reclaiming_cost.rs`), with a worker on each node. These are the messages that a node sends and is sent, each second.

| nodes | reclaiming, idle: mean, busiest | with each worker making garbage on any host every 2 s | all else, at 100 one-host calls a second a node |
| ---: | --- | --- | ---: |
| 80 | 2.8, 3.1 | 28, 30 | 3,199 |
| 1,000 | 2.8, 3.1 | 73, 100 | 3,436 |

So reclaiming is 0.1% of a node's messages when there is no garbage, and 2 to 3% among 1,000 nodes with that much. These are messages, not packets,
and the garbage and the calls were measured one after the other. A collection that asks over 128 hosts and gateways puts the next one off, for up to a minute.

### What was wrong at first

- *A gateway that does not answer is covered by its connections' horizons.* A horizon covers what a connection got at that host. The reference in
  a slow commit may have come from another host, which has since retired the connection. A connection may also enrol after the snapshot. We found both
  by working through the proof, and stories then showed both. A validation now revokes those registrations (`SilentAreRevoked`, `LateEnrolmentsAreRevoked`).
- *A session that is enrolled anywhere has had no record dropped.* The simulator had `resolve` deny a commit: a slow request had enrolled a dead
  session anew, after its record had gone. A host now logs when a session enrolled, and vouches only for later commits (`LateEnrolmentProvesNothing`).
- *Any call makes a handle from a pickle safe.* It did under the trace, where an enrolment at any host counted everywhere. Now it must be at a host of
  the variable, and only the gateway saw to that, with no one waiting. A parked call's hold on the same variable even kept the gateway from being told. A call that
  uses such a handle now enrols it first (`CallsEnrolAdoptions`, `UnconfirmedHoldsAreAdopted`). Other calls do not, since they would wait for a host that they do not need.
- *Every host can begin with the same gateways.* Then every host asks the same 16 nodes in the same period. Each now starts at its own.
- *What is freed makes suspects, so a long list goes by itself.* Each stretch left its suspect at another host, behind the many suspects of the
  links that had just gone. With restarts, 8 of 5 million links went in 300 s. A collector now carries on from its own frontier, in large slices.
- *A node gives freed memory back.* It never had: the thread that did so had never allocated, and the allocator ignores such a thread.
- Merging two sets of a million suspects was one step of every replica. We took it for the cause of stalls of 300 ms, and it is now no work at all.

## Finishing the large heap

These are single runs of `heap --variables 10000000 --restart-every 20` on 8 nodes. The first two were on 20 cores that other work
kept at a load of 60 to 190, and the third on 32 quiet ones.

| | before | after | after, quiet | aim |
| --- | ---: | ---: | ---: | ---: |
| bytes for each variable and replica | 202 | 130 | 134 | 160 |
| until the new heap had been examined | 238 s | 102 s | 16 s | |
| the slowest small cycle | 147 s | 81 s | 40 s | 300 s |
| the list, once it had lost its name | 163 s | 104 s | 113 s | 300 s |
| cores, under 100 calls a second | 0.75 | 0.57 | **1.77** | 0.3 |

- **Memory.** A worker now numbers each host's variables in runs of 64, so blocks are full. A value that is little more than a handle takes 64 bytes, and not 80.
  Ids no longer say which of two hosts' variables is older, so a worker sends a reference that may close a cycle as a write.
  Our first try numbered each host from one. A restore that merges hosts then gave two variables one id, which the backup tests caught. The figures are from that try.
- **Time.** The collector used about an eighth of a core, and spent the rest waiting to be scheduled after each slice. One that has been busy for half a period now stops resting.
  Deleting a link also made a suspect of the next, already deleted, at another host. A sweep now ends by clearing those.
- **The cores are still a miss.** In a profile of the first run, half of the time was in the kernel, mostly waking threads, and a fifth was the consistency check's hashing, which now runs a third as often.
  `Reclaimer::poll` was 0.4%. We did not profile the quiet run. We suspect the event loop, which polls for 300 µs before it sleeps while its sleeps are short, and each of these calls reads ten variables in turn.

On the quiet machine, `churn --seconds 100` with all its faults made 1.18 million references a minute, freed nothing in use and leaked nothing.
The median time to reclaim was 20 s and the longest 113 s. Node CPU was 1,355 µs a commit there, and 518 on the loaded machine, where a profile was flat, with about a seventh in the state's trees.
**`dispatch` beside it still misses its 20%:** at 45,000 a second its p99 went from 7.4 to 13.4 ms.

## Under overload

In 5 of 15 overloaded torture runs, garbage left memory late. While a gateway's budget was spent, its collector had one request outstanding
and rested 10 ms between steps. A collection is some dozens of requests, each of which then takes 30 ms or more, and garbage can need
three collections. A collector now gives way for only half of its period. `overload_does_not_make_collections_late` checks that in the simulator.
That was not the whole cause: a later run kept garbage for 12.2 s. Under overload a collector waited 8 s for a reply, whatever its period, and a reply that another node forwards can be lost
with no word of it. That fits this run and the earlier 7.8 s, though neither was traced. The wait is now three periods at most. It had never mattered at the shipped period of 20 s.

## Slow commits

A validation revokes the registrations of connections that its collection has not heard from. So while a gateway is too slow to answer collectors,
a commit that takes longer than a period was refused at every attempt (P6). After two refusals a call now takes a *firm* registration, which is never revoked.
It is taken after the body has run, so the connection's horizon covers all that the commit stores, and a collection that misses it keeps everything within that horizon.
Making every registration firm would let a stream of new workers keep all garbage.

## Handles that outlast their connections

A handle stopped keeping its variable when its connection was closed, although its process was live. Handing its holds to another connection does not help if
there is none. Closing without a goodbye would make every program that ends with a handle in scope look killed. So a handle now keeps its session: the library stays
connected, and says goodbye when the last such handle is dropped or the process exits. Go runs no hook at exit, so there a node on the machine has to find that the process has gone.

## The first design: a trace of the whole cluster

The rest of this page is from that time. Its rules for forks, clones, imports and dormant variables still stand. Outcomes are now dropped by each
host's own collector, under the same rules.

### What its first draft got wrong

These were found by working through the proof. Where a rule is named, a story fails without it.

- *A gateway knows exactly what its paused worker holds.* Not if the worker has since moved to another
  gateway that died. So each connection is enrolled, not each session.
- *Enrol at one fixed host.* Its outage would stop transactions that do not use it. Any host that the
  transaction needs anyway will do (`EnrolFirst`).
- *A gateway pins a commit's references until it is decided.* A dead gateway pins nothing, and its
  commit may still arrive. Hosts refuse it instead (`LateRefsAreRefused`), and a gateway that has been
  away must not vouch for what lay unread (`RollCall`).
- *An absent node is silent.* Then one dead node would keep all older garbage for good. A gateway holds
  nothing of its own, so only its unaccounted workers count.
- *The gateway records the references in each answer, and drops race with those.* A worker that declares
  its own holds, ahead of the request that confirms them, has no such race.
- *Each host keeps a horizon in its own clock.* With births counted in traces, one number serves all.

### What tests found

- The simulator: a node that had answered a step, and then restarted or gave the trace up, left another
  sending it marks for ever. In a long step every node is now asked again.
- The simulator, 3 times in 140,000 seeds: **reachable variables were deleted.** A trace's number starts with
  the directory's term, and we had assumed that a leader serves once in a term. After a hand-over that timed
  out it counted from one again, and a node carried on an old trace under the new one's orders.
- Real processes: a blocking program that was idle when its node restarted never reconnected, so it
  counted as silent and older garbage stayed. The library's thread now reconnects for it.

### Figures

One 32-core machine that other work kept at a load of 80 to 120, so times are poor and counts are not.
`tessel bench churn --nodes 8 --seconds 150`, with 21 holders killed, 6 paused and one node cut off:

| | references a minute | freed in use | leaked | longest to reclaim | peak variables | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| first run | 949,868 | 0 | 0 | 145 s | 2.0 million | 3,467 MiB |
| as shipped | 1,156,768 | 0 | 0 | 126 s | 2.2 million | 2,232 MiB |

Between the two, a host's variables went from a hash trie to a B-tree, and a sweep was allowed 16 slices
ahead of the disk instead of one. Memory is of all eight nodes, so of three copies. With no faults the
median time to reclaim was 30 s and the longest 53 s.

Two runs of `--seconds 600` on 16 of those cores, each with 85 holders killed, 26 paused and 6 nodes cut off.
Neither freed anything in use or leaked. The second had the new allocator. Memory and disk are peaks in MiB.

| references a minute | longest to reclaim | memory, by quarter | disk, by quarter |
| --- | --- | --- | --- |
| 1,185,444 | 207 s | 1,758, 2,529, 2,595, 2,670 | 1,254, 1,629, 1,681, 1,673 |
| 1,197,843 | 172 s | 1,732, 2,232, 2,491, 2,369 | 1,231, 1,344, 1,604, 1,579 |

From the third quarter to the fourth, memory moved by +3% and -5%, and disk fell a little in both.

With 30 million bins under `dispatch`, a trace took 32 to 87 ms: an array that has never held a reference
is one step. With nothing to mark, a trace is nine small orders to each node and two log entries a host.

## What it costs `dispatch`

**`dispatch` beside churn does not keep its p99 within 20%.** Early runs went from about 14 ms to 48, and from 39 to 111, in bursts,
and we suspected traces or snapshots. So a scratch build logged every trace, sweep, snapshot, slow turn and slow flush, the CPU that
the machine's host took, and the p99 of the calls that were due in each 100 ms. These are all of its runs on a 32-core machine that
ran nothing else (`--nodes 8 --faults holders --beside-dispatch 2400`, but only 30 to 60 s alone).

| run | calls a second | seconds beside | p99 alone, ms | beside | CPU taken by the host, alone and beside |
| --- | ---: | ---: | ---: | ---: | --- |
| 1 | 66,000 | 140 | 8.7 | 5.9 | 2.1% and none |
| 2 | 75,000 | 300 | 7.8 | 11.6 | 0.9% and 0.3% |
| 3, after the fix below | 69,000 | 300 | 5.9 | 158 | 0.1% and 3.0% |
| 4, the same, with cheaper workers | 88,000 | 205 | 6.7 | 11.4 | 0.5% and 0.2% |

The median of those p99s, in ms, by what went on in the 100 ms. In brackets is its share of the time; the rows overlap.

| | run 2 | run 4 |
| --- | ---: | ---: |
| alone | 5.9 | 5.9 |
| beside churn, with no trace or snapshot | 6.2 (36%) | 7.1 (36%) |
| marking | 6.9 (27%) | 7.7 (22%) |
| sweeping | 7.2 (4%) | 8.6 (3%) |
| some node saves a snapshot | 7.2 (33%) | 8.5 (39%) |
| **four or more do** | 36 (2.6%) | 29 (0.25%) |
| **a paused holder has just been resumed** | not logged | 57 (1.6%) |
| **the host takes 5% or more** | 29 (3%) | too rare to say; 76 in run 3 |

**Traces are not the bursts.** Marking adds a tenth, and sweeping a fifth. Reclaiming was about 3% of the time in turns over 2 ms,
and the longest turn of any kind was 37 ms. The bursts have three causes.

*Snapshots in step* were ours. A copy that has deleted 32 MiB takes a snapshot to give the disk back. Sweeps delete everywhere at
once, so at 222 s all 24 copies did, although their logs were forcing one every half minute anyway. Half a minute later six nodes
were still in step. Now any snapshot restarts the count, and nodes wait 4 s apart (`node/shrink.rs`). Run 4 is too short to
have met that moment. In run 3 four nodes still overlapped for 6% of the time, but it was stretching its snapshots, as follows.

Resting between a snapshot's chunks, for twice as long as each took, was tried in every other 20 s of run 3. Where the host took
little, 2.0% of calls took over 10 ms with it and 1.4% without. It was not kept.

*A resumed holder* makes all the calls that it missed at once, up to 2,000 commits of 16 or 32 new variables. A commit with
references does not wait for admission, since its worker's word that it has dropped them must not overtake it. So they all reach
the hosts, and others wait behind them. That explanation is from the code; only the coincidence was measured. It is **not fixed**. We
would next have the library keep only a few such commits in flight.

*The machine's host* decides the ratio whenever it takes a few percent, in either direction, as in runs 1 and 3. The benchmark now
reports what it took.

Without any burst, run 4 would still have been at the limit. Churn's own commits use about 2 of the 8 cores that dispatch leaves
idle. In a smaller run, two fifths of that was the benchmark's own processes, and holders run at ordinary priority, ahead of
dispatch's workers. The comparison is also harder than it looks: dispatch runs alone first, and for two minutes at most, so the
growth of its own snapshots counts against churn. We changed neither.

## Waking without a stall

Waking a dormant variable used to read the disk on the event loop, of the leader and then of each mirror. Now a copy asks its disk
to **fetch** the variables, and gets back a bundle in memory. Copies may bundle differently, so that needs no edit.

A leader sends back a request that names one, as it does when overloaded, and wakes them when they come. That costs the caller
up to 10 ms, and needs no new kind of waiting. A mirror stops applying its log at an entry that wakes one, and goes on acknowledging
later ones. A watch needs a version, so setting one now wakes its variable, until the next trace. Old watches, which a leader reviews
each minute, had been reading theirs each time; those are now left alone.

## Forked children

**The problem.** A Python child has its parent's handles from the instant of the fork, but connected only after a second, and
enrolled only in a call. Of 60 programs that forked and exited, with no fault, 3 lost their variable. A child may also be stopped
before it runs at all, and its parent killed straight after the fork. So nothing that either does after the fork can be relied on.

| option | why not |
| --- | --- |
| the child connects and enrols at once | It can be stopped first. It also costs every child that only calls `exec` a connection and a flush. |
| the parent enrols a session for the child, and then forks | `fork` would wait for the cluster, and the child's process id is not known yet. |
| a pipe or socket that the child inherits | A daemon closes all its descriptors, and would look dead. |
| a System V shared memory segment | It has the right lifetime, but a machine has 4,096, and its id would have to be logged before the fork. |

What was built is a file lock, numbered by the session and kept by a memory mapping (`tessel-node/src/liveness.rs`). A session is
gone when its lock is free, which replaces looking for a process id. Each fork takes one more lock, and the parent keeps the holds that it
had until that is free. A fork sends no message, and neither the wire nor the log changed.

The costs: a node and a worker must see the same `/dev/zero`. And a parent that exits before its child has enrolled says no goodbye,
so on a machine with no node it stays until `tessel gone`, like a worker that was killed there.

## Cloned machines

A node took any other boot of a machine with its name for a reboot, and so declared a clone's paused worker dead. Nothing in a worker's
own description can tell the two apart. To accept no reboot as proof would be safe, but would need an operator after every one. So a
data folder now lists the boots that it has run under, with a digest of the hardware's ids, and only those count.

## Importing at the last moment

An import was judged by the importer's clock, and an export's end by its host's. We suspected a race between them, and a story showed
it: an importer read an export after a trace had found it expired and taken the reports, and the sweep deleted what it now held. An import
now ends by asking the host whether the export is still in force, which costs it one more round.

## A killed worker's last outcomes

These used to stay for good: each `multiprocessing` child left a record on every copy. We had thought that they could not be freed, since
a worker may hand out an `InDoubt` without telling anyone, and with the record gone `resolve` would say that an applied commit was not.
What was missing was a third answer, *forgotten*.

| option | why not |
| --- | --- |
| drop records by age | A paused worker would rerun a commit that was applied. |
| tell every host when a session ends | A host that missed the word would keep those records for good. |
| keep each commit's participants in its record, and release it as its worker would | Every commit pays, and old records lack them. |
| keep only the newest few thousand | It is kinder to `resolve`, but a cluster never gets back to having none. |

Instead each trace works it out afresh, from who is enrolled and what is prepared (`reclaim/outcomes.rs`). The commit protocol is unchanged:
to a participant, a dropped record is like a released one. Only `resolve` asks a further question, and only after a refusal.

The costs: a session that holds nothing now enrols too, in one more round before its first commit. And the id of a doubt, whose process
has exited, was good for ten traces unless `--keep-outcomes` said more. Ten fit the five minutes that garbage is allowed. It is [now eight](bugs/close-loses-a-deferred-item.md). Both checks from
outside resolve every doubt at their very end, so they raise it.

## Known costs

- A dormant variable leaves its id and its references in memory, so a tiny one saves little.
- Refilling a copy, and a backup, still read dormant variables on the event loop. For a huge array that stalls the node.
- Every snapshot rewrites the dormant variables, and a restart reads them all in before shelving them.
