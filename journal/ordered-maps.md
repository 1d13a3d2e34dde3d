# Ordered maps and indexes

"The bins of aisle 12" and "the lot that expires first" needed indexes that each program kept by hand. Reading 1,000
records that way took 73 to 993 ms from Python. The goal was 10 ms, with no phantoms, and with gets and inserts at
half a hash map's rate even if the keys ascend.

## The options

Only the last was built. The others were judged from the code.

| option | why not |
| --- | --- |
| Exact ranges in the commit kernel | Keys, intents, locks and watches would all change. |
| A sorted table at each host, validated by its head | Any insertion would conflict with every range. |
| One B+ tree whose leaves move between hosts, with values beside them | A split moves values, and ascending keys load one host. A commit with an index needs two hosts. |
| Records by hash, and on each host a tree of its own records' keys for each order | A range involves every host of the map. |

In the chosen design a get touches no tree, and an insertion with all its indexes is a commit at one host. The pages are
ordinary cells, so hosts, formats and backups needed no change. A dump has only the records, so a person can edit it.

A record's fields carry no marks, and TypeScript has none at all. So a time is known by its spelling. Decimals are
refused as keys, since their text would sort wrongly. Entries cannot expire, because a host cannot edit a tree.

## Ascending keys

One leaf takes one commit for each round trip, which was about 120 a second here. So a leaf that is busy in one place
opens an inbox (`worker/src/tree/inbox.rs`). These are single runs of `examples/map_rates.rs`, with three nodes and 600
connections on eight cores of a busy machine, and debug assertions on. A hash map took 35,000 to 51,000 a second.

| each change in turn | inserts a second | attempts each |
| --- | ---: | ---: |
| an inbox for the gap beside the last key, which any late insertion drains | 1,900 | 1.16 |
| late insertions drain nothing, a rotation reruns with locks, and a rerun gives back a leaf that it does not need | 4,400 to 7,500 | 1.04 to 1.22 |
| an inbox begins by covering its whole leaf | 12,600 and 15,600 | 1.02 |
| an insertion decodes only the head of such a leaf; by then each map also had nine parts, and not three | 23,100 | 1.01 |

The first design looked right with 32 tasks, where 32 of 6,000 calls were rerun. The second seemed to be held back by
admission, since the one tree that was traced had no conflicts. That guess was wrong. Another tree's inbox had missed the
busy end of its leaf, and in a closed loop nearly every worker ended up queued there.

That is 45% of the hash map's rate in the same run, and so short of the goal. An insertion into an inbox still takes
two rounds of reads, fetches the whole leaf, and may race others to rotate.

With scattered keys, in a release build, the map took 26,800 inserts a second beside a hash map's 48,200, and 16,200 with
one index. Gets were 117,000 beside 121,000. Before an attempt remembered its decoded pages, it took 15,500 beside 37,600.

Later single runs, in an optimised build on a machine as busy, showed that the share depends on the number of connections:

| connections, and tasks on each | ascending keys | scattered keys |
| --- | --- | --- |
| 32 and 1 | 52% | 57% |
| 8 and 64 | | 51% |
| 600 and 1 | 34%, twice | 37 to 47%, in four runs |

With ascending keys no function has over 5% of the worker's time. Planning an edit has 27%, of which rotations are 7, and fetching the leaf has 12.
Caching the leaf would not help 600 connections, since its inbox rotates between one connection's insertions. Presuming the inbox's label would
save a round, but a range in the same body could then miss the body's own key. Neither was built.

## Waiting

A call that parked on its leaves would be woken by splits and by neighbouring keys. So a second transaction parks on
them, and compares the ranges when it wakes. A key that comes and goes before that comparison wakes no one.

## Ranges

`python/benchmarks/ranges.py` read 1,000 dataclasses from nine parts in a median of 13.6 ms by key, and 15.5 ms by an
index, again with debug assertions. Decoding each record once, and not twice, made those 11.6 and 9.1 ms.

## Any leaf where edits queue

Someone who had read only the guide wrote two ordinary programs that collapsed beside idle cores. A ledger kept history under `(account, time, id)`, and did 950 calls a second where a hash map did 6,000. A scheduler had an
index on `(state, time)` that nothing read, and finished 424 tasks a second where it did 3,478 without. Neither has two calls that touch one key. An inbox had opened only for insertions beside the last one, and every removal rewrote its leaf.

| option | why not |
| --- | --- |
| Hosts apply edits to a leaf, as they do additions to a count. | It would replace inboxes, and is probably the better design. But hosts would have to know pages, and inboxes must stay for clusters that are not finalised. It was not built. |
| Leave a removed entry in the tree, and have readers check its record. | A client of 0.4 would take it for damage. |
| **Use inboxes for all edits.** | Chosen. What is stored is unchanged, so clients of 0.4 can share the map. |

1. **A leaf opens an inbox once three edits in a row have had to rerun for it.** A call knows that by comparing the page with the one that it first saw. Calls that have read a range of that tree do not count, since they would conflict anyway.
2. **A removal empties its entry's cell, and gives the room back.** The old comment said that entries leave only by a drain, but the readers' check never needed that.
3. **An inbox that a removal opens takes over the leaf's entries,** all but the last. That one makes sure that the leaf is merged in the end.

These are from the simulator, so the machine's load does not matter. Three trees on three hosts began empty, or full for the removals, and 300 tasks were offered jobs for 3 s. Each cell is one run, with jobs a second and then the p99 in ms.
The driver is in "Try inboxes on any contended leaf, with switches and an open-loop trial".

| a job | offered | before | 1 alone | 1 and 2 | **all three** |
| --- | ---: | --- | --- | --- | --- |
| two insertions, for accounts drawn by Zipf | 2,000 | 1,993; 767 | 1,993; 170 | the same | the same |
| | 6,000 | 3,719; 2,700 | 5,980; 212 | the same | the same |
| three calls that take a key through three states | 500 | 497; 34 | 485; 142 | 498; 17 | 498; 18 |
| | 2,000 | 701; 5,100 | 826; 4,200 | 628; 5,400 | **1,993; 19** |
| | 6,000 | 772; 6,900 | 837; 6,800 | 803; 6,800 | 2,208; 4,400 |
| removals in order | 6,000 | 5,921; 38 | 5,921; 38 | 3,758; 1,600 | 5,960; 34 |
| ascending keys | 6,000 | 5,980; 4.8 | | | 5,980; 4.8 |
| scattered keys | 6,000 | 5,980; 5.5 | | | 5,980; 5.3 |

So the second rule does harm without the third. Streaks of two and of six gave the ledger longer tails than three did, and the states a higher rate under overload.

- **The cliff of the states has moved, and is still there.** Once a job takes longer than two rotations, its entry is back in the leaf by the time that it is removed.
- **Ranges pay.** An inbox stays until its leaf is rotated or merged, and costs a reader one more round. After the scattered insertions a range of ten took 2.3 ms, and 2.0 before. In the map that the removals had emptied it took 3.0, and 1.2 before, since the root keeps its inbox.

**On real processes the scheduler gained, and the ledger hardly did.** The two programs ran in Python, unoptimised, with three nodes on eight quiet cores, for 3 s from an empty map. Two rounds alternated the clients of `0baedef0` and
`fbade61f`, which also has [other changes to reruns](busy-sku.md). Every answer was right.

| done a second; p99 | offered | before | after |
| --- | ---: | --- | --- |
| the scheduler's tasks, and its workflows' p99 | 2,000 | 1,355, 952; 3.2 and 3.7 s | 2,069, 1,923; 58 and 48 ms |
| | 4,000 | 851, 1,010; 3.7 and 3.8 s | 2,944, 3,190; 3.4 and 3.1 s |
| the ledger's calls | 2,000 | 779, 707; 4 s, the timeout | 770, 754; 3.0 and 3.5 s |
| | 4,000 | 617, 1,039; 4 s | 1,247, 1,263; 4 s |

So the simulator's ledger flattered the change. It has no readers, no counters and no cost of CPU, and the real one left only a fifth of the cores idle. **Its cliff is open, and was not traced further.**
