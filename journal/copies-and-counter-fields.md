# Copied variables and counter fields

[Hot data](hot-data.md) showed two costs that a real warehouse would meet. A setting that every
transaction reads brings its host into every commit. Stock in a record moves only by rewriting the
record, so the moves of a busy bin take turns.

Every figure here is from `dispatch`, flat out for 6 s, with 3 nodes, 600 worker processes and 600,000
bins on eight cores of a busy machine. Plain `dispatch` itself varied by 40% between runs, so the CPU
for each commit says more than the rate. Each row is one run.

## A copy on each host

The benchmark used to stand in for this with a `TVar` on each host, and its bodies were told which to
read. That added no host, and still ran at less than half of `dispatch`. The reason is that most of
those transactions read nothing. A submit, a move and a transfer are each one request, and reading the
setting made them two. A look went from one confirmed read to two reads and a confirmation. Its busy
counts then had to stay unchanged in between, so looks were rerun with locks.

So a read had to cost no message, and not only no host.

| option | why it was or was not chosen |
| --- | --- |
| read a near copy, and move the condition at the commit | It still costs the round trip that slowed the stand-in. Not built. |
| cache each copy's version | Copies can have different versions, so a process would read once for each host after every change. Not built. |
| a lease on the value | A write would have to reach every worker. Not built. |
| cache the value with a stamp that all copies share | Chosen. |

The stamp is an ordinary counter, so "the stamp is exactly n" is a condition that hosts already check,
and that can be sent to a host that the process has never read.

| release build | commits/s | attempts | nodes, µs | workers, µs |
| --- | ---: | ---: | ---: | ---: |
| no setting | 45,800 and 32,400 | 1.06 and 1.09 | 58 and 70 | 109 and 132 |
| the stand-in | 16,900 | 1.32 | 127 | 222 |
| a copied variable | 30,400 and 34,500 | 1.11 | 71 and 68 | 150 and 126 |

These are the costs.

- After a change, each process wastes one attempt on the old value.
- Two cached variables may come from different states. Each is therefore cached with its validity
  interval, and the simulator finds a wrong history without that rule.
- A value with handles is not cached, since only a read in a view protects them from reclaiming. If it
  is read first, it may add the worker's home host.
- A body that has been shown a cached value may not presume that a bounded queue has room.
- A missing copy is added for one host at a time, by the first call that needs it. Adding all the new
  hosts at once would let one that is down delay calls that have nothing to do with it.

## Counter fields

| option | why it was or was not chosen |
| --- | --- |
| a `TCounter` in each record | It needs a variable, a hold and a read of the record for each move. Programs can do this already. |
| a slot in an array of counters | It needs an allocator, and a read of the record to find the slot. Not built. |
| a marker in the record's type | It needs a change to five encoders, and TypeScript has no types when it runs. Not built. |
| names given when the map is made, and counts at a hash of the key and the name | Chosen. |

A count is stored plus one, so that escrow's own bound also shows that the record exists. Zero is then a
tombstone, and the purging of maps frees it. The counts come before the records in the same table, so a
dump can join them in one pass.

A count is found by a 62-bit hash. An insert detects a collision and is refused. At first nothing else
checked the key, so a change to a *missing* key could reach another key's count. By chance that is about
1 in 10¹¹ in a part of 30 million, but XXH64 can be inverted, and 1,024 tries gave such a key.

| way to tie a change to its key | outcome |
| --- | --- |
| read the record first | It adds a round trip to every `add` and `deduct`. Not built. |
| remember the records that a session has read | With millions of records most changes would miss. Not built. |
| more hash bits, in a second counter | It costs memory for each record, and is still not exact. Not built. |
| the commit says how the record's cell must begin (`Write::Expect`) | Chosen. It adds the key to the commit, and one lookup at the host. Its cost was not measured. |

A `take`, a rerun and a read of a count ask the host anyway, and now fetch the record in the same request.
So does a change whose key holds a handle, since a handle is not in the bytes.

| build with debug assertions | commits/s | attempts | nodes, µs | workers, µs | bytes a bin |
| --- | ---: | ---: | ---: | ---: | ---: |
| counters in arrays | 22,900 | 1.09 | 88 | 164 | |
| `--records --classic` | 9,400 | 1.48 | 282 | 353 | 495 |
| `--records` | 19,500 | 1.11 | 117 | 239 | 589 |
| and `--setting copied` | 18,300 | 1.12 | 149 | 254 | 584 |

The first version was slower than rewriting the records: 8,400 a second against 10,900, in release
builds. The wrong guess was that joined reads share a request. They are separate answers, so a look at
several busy counts had to find them all unchanged at its end, and was rerun with locks. `field_many`
reads them in one answer, and took the attempts from 1.30 to 1.11.

A table is a persistent B-tree. Its lookups were 40% of the nodes' time in one profile, which probably
covered the final reading of every bin. A flatter table is the next thing to try.
