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
