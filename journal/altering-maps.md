# Altering a map while it is in use

A map's indexes were fixed when it was made. To copy it to a new map and replace the name lost 640 of 681 orders, since running workers kept their
handles. `tessel rebuild` worked in place, but froze the writers for its whole length: 20 s for 300,000 records.

## Turning away a writer with an old layout

Workers remember a map's layout, and notice a change only when a variable is missing. A write that changes a field which no old index has
touches nothing but the record's cell. So to delete trees cannot stop it.

| option | why not |
| --- | --- |
| Each commit reads the layout. | It adds a host to every commit of every map, and a client of 0.4 would not do it. |
| Copy the records to new tables, and delete the old ones. | An index would double the memory. |
| Rename the tables at their hosts. | It is a new mutation, which references, images, the feed and digests would all have to know. |
| Keep the epochs in each host's freeze record. | `tessel spread` of 0.4 rewrites that record, and would drop them. |
| A count in each record table, which the host makes writers name. | Chosen. It is an ordinary read condition, and a map that has never been altered sends none. |

Three things were found by reasoning before they were built. Each now has a rule, and a story that fails without it.

- A batch merges its members' conditions, so one member's epoch would have vouched for an outdated member.
- A writer that was prepared before the first epoch has no intent on it. It could commit after the check had taken its snapshot. A second commit waits for such writers.
  To freeze the records would also have done that, but would have stopped every writer.
- An insertion into an inbox does not look at its leaf, so it would add a second copy of an entry that the build had left there.

Epochs are random, since a worker may remember a layout whose commit a failover has lost. That is also why an alteration needs no second host, as a rebuild did.

## Filling the index

Only the last was built.

| option | why not |
| --- | --- |
| Writers keep the tree from the start, and transactions insert the old records. | Every writer would meet on the first few leaves, and each record would cost a validated read and a rewritten leaf. |
| Writers log their changes in a side table, as in DB2. | It is a second kind of write, which dumps, restores and cancelling would have to know. |
| Build in bulk from snapshots, publish, and then compare and mend, as in PostgreSQL. | Chosen. It reads the records twice. But writers only keep one more tree, and the second pass can be repeated by anyone. |

Progress is not stored, apart from which of the two passes is due. A resumed alteration repeats that pass.

Old trees are deleted by the freeze of `tessel spread`, for two commits. If the process dies between those, writers wait five seconds for the freeze to lapse.
A rerun no longer locks a layout that it only reads. It would have kept that lock while it waited for the freeze, and so held up the commit that ends it.

The first version of the shared freeze wrote each host's record in turn, and returned an error at a host whose freeze had lapsed. The alteration took that for a
result, and so would have committed the deletions at the earlier hosts. A reading of the code found that, and a story now pins it.

Each part was first read from a snapshot of its own. A cluster makes only a few cuts a second, so a map of 1,800 records took over 20 s on a busy machine.
A snapshot now serves the next part too, until it is two seconds old.

## Counters, hosts and partitions

These change where or how a record is stored, so the alteration builds new record tables, in the same five steps. Each record has a *twin* there.

| question | options |
| --- | --- |
| Should a field become a counter in place? | That needs no copy. But a reader that remembers the old layout would take the pointer for the field's value, and hosts check only writers. To delete the old tables turns readers away too. |
| How does `add` reach the twin? | To add the same amount would keep escrow. But the twin may be missing or wrong, and a joined future may replace the record between the two additions. So every change is followed by one idempotent step, which makes the twin equal. The check mends by the same step. Changes to one count conflict until the switch. |
| Does the record map get a new variable? | Then no worker could pair one layout with the other's successor. But a consumer that is behind could not find the old parts, once that variable had been reclaimed. So it keeps its variable, and a range compares the two layouts' placings. |
| What of a consumer of 0.4? | It would be told that its map had been reclaimed, and then hear nothing. A reader of 0.5 now asks for an id that no variable has. A host tells any other that it is lost, at the first epoch. |
| What of cursors and bookmarks? | Both hold a hash, and a partitioned map's hashes depend on its parts. So both carry the placing, and are refused if that has changed. A map cannot lose its partitioning, since a plain map's cursor has no room for the mark. |

`tessel spread` stays, for arrays, plain maps and record maps. Their handles, elements and expiries have needs that twins do not meet, and clients of 0.4 can follow it.

## What it costs

These are runs of `examples/alter_rates.rs`, with three nodes and the client on eight cores, in a release build without link-time optimisation. The machine's
other cores were overloaded. Every write changes the new index, and each run ends by checking the index's order and length.

| records, and writes a second | alteration | took | writers' p99 before, during and after, in ms | stolen CPU |
| --- | --- | ---: | --- | ---: |
| 3 million, 5,000 | an index | 21.4 s | 10.1, 14.1, 8.9 | 6.4 s |
| the same | an index | 21.3 s | 5.3, 13.3, 14.8 | 4.7 s |
| 3 million, 10,000 | an index | 40.0 s | 8.4, 777, 78 | 13.7 s |
| 1 million, 5,000 | an index and a counter | 27.0 s | 4.2, 14.7, 9.2 | 4.0 s |
| 3 million, 5,000 | an index and a counter | over 80 s | the run was cut short | |

The goal was a minute, with the p99 at most doubled. Only the first run met both. In the third the writers were near their limit once they had two trees, and
the alteration does not slow down for them. For an index, a node's memory peaked at most 35 MB above the 650 MB with which it had started.
[The next section](#giving-way-to-writers) has later runs.

A map that is never altered costs its host one lookup for each table that a commit writes. In profiles of `dispatch --records` that was about 0.4% of the nodes' own code.
Six alternating pairs of runs could not show so little. Nodes took 78 to 97 µs a commit before and 79 to 101 after, which is 6% more on average. But the workers, whose path
gained one branch, took 7% more.

## Giving way to writers

These runs have the same program and cores, with 5,000 writes a second and the data in memory. The machine's other cores were overloaded throughout.

**The guess was that the mending hurt the writers, and that was wrong.** The writes were sorted by what the alteration was doing when they were due. The two scans took three
quarters of the time, and the median was highest in the second. Rests of 0.5 to 1.5 times each step made the alteration up to three times as long, and gained nothing
that showed above the noise. So one run changed the pace of its scans every 200 ms, which gives every pace the same noise.

| the writers' p50 and p90 in ms, in the second scan | at full speed | 5 ms after each page | 50 ms after each page |
| --- | --- | --- | --- |
| on the writers' runtime, two runs | 2.6 and 4.3; 2.5 and 4.1 | 2.3 and 4.1; 2.3 and 4.0 | 2.0 and 3.3; 2.0 and 3.3 |
| on a runtime and connection of its own, two runs | 2.4 and 5.1; 2.0 and 3.2 | 2.1 and 3.5; 1.9 and 3.1 | 2.0 and 3.6; 1.9 and 3.0 |

In the first scan, full speed cost the median 0.6 and 0.9 ms on the writers' runtime, and 0.2 ms apart from it. So most of the harm was done in the client. Each page's 1,024 values
were allocated on the writers' threads and freed on another, and a profile showed those threads going from 22% of a core to 35%, much of it in `malloc`. Hosts already give a scan only an eighth of their time.

| option | verdict |
| --- | --- |
| Rest 5 ms after each page. | It removes about half of the harm, and would take 3 million records to about 50 s, even on an idle cluster. |
| **Use a second connection, on a thread of its own.** | Chosen. It removes about two thirds, and costs no time. The first connection still watches the layout, so to close it ends the alteration. |
| Mend 2 × 16 entries at a time and not 4 × 32, and write 64 KiB and not 128. | Also taken, since writers wait for what those commits hold. Its gain alone did not show above the noise, and it slows a copy of a million records from 20.0 s to 22.5 s. |

An index on 3 million records, with every run listed. The last five alternated.

| version | took | writers' p99 before, during and after, in ms | during ÷ before | stolen CPU |
| --- | ---: | --- | ---: | ---: |
| old, with a log of 256 MiB | 23.8 s | 4.6, 11.9, 6.3 | 2.6 | 8.5 s |
| new, with a log of 256 MiB | 23.4 s | 3.7, 8.9, 6.0 | 2.4 | 4.7 s |
| new | 24.6 s | 4.4, 7.3, 6.4 | 1.7 | 5.4 s |
| new | 24.1 s | 4.0, 12.1, 5.5 | 3.0 | 4.8 s |
| new | 25.5 s | 5.9, 10.0, 4.7 | 1.7 | 7.8 s |
| new | 23.0 s | 4.9, 8.3, 4.1 | 1.7 | 2.8 s |
| old | 23.1 s | 4.6, 11.1, 4.2 | 2.4 | 1.1 s |
| new | 21.7 s | 3.4, 5.9, 4.3 | 1.7 | 3.9 s |
| old | 24.1 s | 5.2, 12.3, 4.6 | 2.4 | 6.5 s |
| new | 26.7 s | 10.1, 9.4, 8.2 | 0.9 | 12.7 s |
| old | 22.5 s | 5.8, 8.4, 6.7 | 1.4 | 3.8 s |

The p99 was at most doubled in five runs of seven, and with the old version in one of four. **What is left is the shrinking of the log.** In the run whose threads were sampled, the worst
seconds of the check were those in which the nodes saved snapshots. The new leaves fill the log, so that falls within every alteration, and seldom within the five seconds before it.
A copy still triples the p99.

**Memory.** Hosts estimate the index at 204 MB for each replica. In the first run after loading, nodes went from 480 MB to a peak of 644, and were at 585 afterwards. Later runs peaked 60 to 95 MB
above their start. The client peaked at 204 MB, with its writers. If records hold handles, the altering process also holds those of one part: it took 307 MB for 1.2 million.

**Thirty million records** took 397 s, beside 2,500 writes a second, with three replicas on a shared disk. The index was then exact. For 80 s of that, the processes had to share the overloaded cores, which
cost about 50 s. The rest is 15 times the time for 3 million. The build read 220,000 records a second and not 300,000, and there was about ten times as much to mend. Nodes went from 4.6 GB after loading to a peak of 5.4, and
the client peaked at 561 MB. The p99 was 10.6 ms before, 54 during and 12.4 after. On the quiet cores, the median second's p99 was 13 ms in the build and 21 in the check.
At that size a tree has about 8,700 inner pages, and a worker caches 8,192 in all. That probably slows the writers with or without an alteration, but was not measured.

The mending is a closed loop, so it slows with the cluster's latency. On the overloaded cores, where a write took 50 ms, the first pass alone had not ended after seven minutes.

## How it is checked

`tests/processes/altering` runs the command against a dictionary and sorted lists, with twelve writers, snapshots and the feed. It kills and pauses nodes, kills, resumes and cancels the
command, and restores a backup and a dump from the middle. With the check left out it failed in its fourth round, and with no twin following a count in its first.
The library does not run in the simulator, so the story `altering` repeats only the steps there, with a few cells and killed nodes.

An outside test then found two wrong answers that neither had. Bounds that are empty as text read no tree, so a worker never learnt that their field had become a number.
And a cancelled command took another's copy for its own, and reported success.

A later reading found that [a worker could remember a lost drop](bugs/lost-drop-of-an-index.md). A full host also refused a drop, since the record of its freeze counted as growth.
The model now has an operator too, who edits records with `tessel set` and `tessel unset`, and checks that the figures of `tessel top` could be true. It passed on 30 fresh seeds.
One run by hand had 43 alterations of records that hold handles, with a collection every 0.1 s, parked takes and ranges, and paused workers, nodes and commands. It found nothing.

## Expiry, which was not built

A host removes an expired entry by itself, and knows nothing of trees. These were the options for an ordered map.

| option | verdict |
| --- | --- |
| The host edits the leaves. | Each record would have to carry its entries, and the host would need the whole tree code, or else ascending keys would leave their empty leaves for ever. |
| The host removes the record, and later writers sweep its entries. | `first` would have to skip all the unswept entries, which lie just where it looks. The record's old fields would have to be kept somewhere too. |
| A hidden index by deadline, and a reaper that removes what is due by ordinary transactions. | This is the design to build. An alteration can add that index, and the feed, counts and wakeups would be right with no more work. But some process must run the reaper. It should be the node that leads the map's own variable, which has no worker today, and no list of its ordered maps. |

Until then a program can do the same with an index on a field of its own. The example `order_archive.py` uses a record map, whose entries do expire.
