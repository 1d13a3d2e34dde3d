# Bulk calls, loads and scans

## The problem

Loading 3 million records from Python took 104 s, where PostgreSQL's `COPY` and its indexes took 26. Each
`insert` reads its key, so a blocking body paid a round trip for each record. A scan of those records took
about 20 s. The targets were 13 s for the load and 10 s for the scan, or 4.3 and 3.3 µs for a record.

The figures below are single runs of `python/benchmarks/bulk.py`, with a million records of five fields. They
had eight cores of a machine whose load average was about 100, so they show proportions and not a quiet
machine's speed.

## Where a load's time goes

| for each record | µs of CPU |
| --- | ---: |
| the program's own generator, with Python's garbage collector | 1.3 to 2.1 |
| checking that it will read back, and encoding it, under the GIL | 1.1 to 1.5 |
| the worker, for a map and for a record map | about 4.5 and 8.5 |
| eight nodes together, for a record map | 8 |
| the one among those that is also the gateway | 1.8 |

So one thread cannot meet the target, even with no round trips. Python's own share is the floor, at about 3 µs.

## The options for a load

| option | verdict |
| --- | --- |
| Each client runs `insert_many` on several threads of its own. | Not built. Five clients would each need the ordering of repeated keys, and every batch would be a commit across all hosts. TypeScript has no such threads. |
| A loader below the C ABI that takes a stream of entries. | Not built. It needs state, closing and back pressure in the ABI. |
| A new write that inserts without reading. | Not built. It would save the read, but the host would have to keep a map's counts and compare keys. |
| **One request for each chunk**, which native threads store side by side. | Chosen. A client only gathers entries, and the reply says how many to gather next. |

A chunk is divided by its keys' hashes. That keeps equal keys in order with no other bookkeeping, and makes
each transaction involve one host. With three nodes, a million entries took 4.0 s in a map and 6.0 s in a
record map, with their folders in memory. On the shared disk they took 5.1 and 6.7 s. The record map took
5.6 s with eight nodes on the same eight cores.

Blocking Python and Rust gather the next chunk while one is stored. The other clients do not. Through the
conformance drivers, in a development build, 300,000 entries took 1.1 s in Rust, 1.4 in asyncio, 1.7 in Java,
1.8 in TypeScript and 2.1 in Go. A `get_many` of a thousand took 5 to 8 ms.

The native library does not know a client's types, so it cannot tell that a record would replace one with more
fields. A client that has read such a record therefore stores its chunks by `insert_many`, which is slower and
makes the usual check.

## Scans

A snapshot's scan of a plain map already took 2.0 to 2.2 s for a million. That of a record map took 9.4 s, of
which 5.7 were CPU. The reader asked for each page's counts in two more round trips, and kept them all in its view.

The host now puts the counts into the records as it makes a page, so the pages that are read ahead are complete.
That alone gave 3.2 to 3.6 s. It also lets the reader decode a page as it does a map's, without building each
record twice, and then the two cost the same CPU: 2.7 against 2.6 s, in a development build. The price is that a host knows what a pointer is. Expiry needs that too.
