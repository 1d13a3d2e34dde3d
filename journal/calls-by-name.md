# Finding the slow transaction

## The problem

In a trial of 0.4, callers waited for seconds while `tessel status` said "healthy", and `tessel_commit_seconds` had no sample over 98 ms.
A node saw requests, and not calls. Nothing that it measured included the wait for a credit, the lost attempts or the body, and nothing
had a name. The remedy had to be always on, cost `dispatch` under 2%, and make no message for each call. `dispatch` has 2,400
worker processes on a machine, each making 80 calls a second, so a call pays mostly for the cold memory that it touches.

## Where the figures are kept

Only the last option was built, so only it has numbers.

| option | verdict |
| --- | --- |
| A few bytes ride on the call's last request, and the gateway times the rest. | The gateway would miss the end of a read-only call, a timeout, a wait for credit that is given up, and the trip back. Every query and commit would need a second variant, and the gateway a record for each call. |
| Each worker keeps a histogram for each name. | A call would look its name up and change three or four cold lines. A report of 40 calls would be larger than their samples. |
| **A call appends one sample, and the worker reports about twice a second.** | Chosen. A call reads the clock four times and stores 80 bytes. The report goes in a write that was due anyway, and the gateway's histograms are hot. |

A report spells its names out, so it needs no table on the connection and survives a change of node. A worker sends none to a node whose
preamble says 0.4. Nothing new passes between nodes, so none of this waits for finalising.

## Naming the key, and the other transaction

A host's refusal has no key, and a host does not know who wrote a version. To tell it would put a name in every proposal, and change the
log. Joining by priority fails too, since a gateway gives a first attempt's commit a new one.

So the worker compares the versions that a lost attempt read with those that its rerun reads. That costs nothing until there is a conflict.
If none has changed, it blames what the attempt changed or bounded without reading, which may name an innocent key beside the guilty one.
The other transaction comes from a sample of writes: every call that has lost an attempt, one commit in 64, and each name's first commit in about two seconds.
`tessel top` joins the two by key. So "written by" lists the key's recent writers, and not the winner of one conflict.

A count's index is a hash of its key and field, so `status` could not name it. A search of the map would cost a pass over millions of records.
But a commit that changes a count always relies on its record, so the host's sampler of hot keys notes that record. A count that is
not busy, such as one that a call is parked on, is looked for among 8,192 records, and otherwise keeps only its map's name.

## Two estimates

- A worker cannot see the gateway's queue. A notice for each queued request would be a message for each call, just when the node is overloaded. So the
  gateway adds up each connection's queueing, and shares it among the calls of the next report.
- A host does not say how long a take stood. At first all of such a commit counted as parked, and a claim that took 60 ms showed a median of 0.6 ms. It is now
  taken to need as long as its worker's last ordinary commit. A worker that makes only claims still shows too little.

## What it costs

This is `98336dc5` against the same with the first version of this change, on 8 cores of a machine whose other 24 were overloaded. The run is `dispatch --nodes 3 --workers 200
--rate 12000 --bins 100000 --seconds 6`, with its data in memory, six times each in alternation. Every run's answers were right.

| CPU for each commit, in µs | before | after |
| --- | --- | --- |
| nodes | 248.9, 246.2, 237.3, 245.3, 252.8, 244.8 | 243.6, 248.6, 235.7, 240.8, 250.0, 245.5 |
| workers | 143.6, 144.6, 140.1, 150.1, 128.1, 103.0 | 147.5, 145.2, 150.1, 122.9, 134.6, 140.7 |
| both: median, and mean | 385.8, 380.8 | 386.0, 384.2 |
| the worst kind's p99, in ms | 8.8, 6.8, 7.0, 13.0, 5.1, 3.3 | 9.6, 10.1, 9.4, 5.2, 7.9, 16.6 |
| stolen CPU, in s | 2.2, 1.8, 3.9, 2.6, 0.8, 0.1 | 1.8, 2.2, 4.6, 2.1, 0.8, 0.6 |

The spread is far over 2%, so those runs show only that the cost is not large. The p99 was higher in five pairs of six, which a quiet machine should settle. A profile of one run each is sharper. The new functions
and the session's lock gained 0.2% of all samples, and the clock 0.2%. That leaves out whatever was inlined into the retry loop.

The machine counts no instructions, so a later test had the same noise fall on both sides. A patched build could switch each worker's accounting off while it ran: its looks at the clock, its samples and its reports. In
`dispatch --nodes 3 --workers 200 --rate 16000`, one group of workers had it on and the other off, and they swapped every 2.6 s. Each run compares their CPU time over eight pairs of turns.

| a worker's CPU for each call | accounting's share of that, with its 95% interval | stolen CPU |
| ---: | --- | ---: |
| 101.6 µs | 1.65% ± 0.67 | 12.8 s |
| 99.7 µs | 1.39% ± 0.82 | 13.2 s |
| 100.4 µs | 1.14% ± 0.50 | 13.0 s |

That is 1.4% ± 0.4 of the workers' time. In profiles of the nodes, reading and summing the reports took 0.3 µs a call, apart from what was inlined. So the whole is about 1.7 µs, which is under 2% even of the workers' time alone.
To switch all the workers together gave 1.25% ± 1.5, which proves nothing. This was not repeated with 2,400 workers, whose memory is colder.

## What misled a first reader

Someone who had not seen the code was given three clusters, with a slow disk, a slow body and a hot key, and named each from `tessel top` in 6 to 18 s. The clusters had two nodes, since one slow disk of three replicas slowed no call.

- The slow disk was only a row of the last table. A sentence now names it, and the first line says how many nodes there are.
- In their own programs, a counter that every call only added to led the conflicts. The calls had lost on an ordered map's leaves, but a loss that no changed key explained was blamed on that counter. A call
  that has one explained loss now blames that key for the others too. A call with none still guesses, and its rows are not marked as guesses.
- An ordered map's rows gave only its name. They now give the index, and for a leaf the latest entry there.

## Wrong guesses

- The first meter held all its times from the start, which took a call that waits for credit to 288 bytes, past the 256 that a test allows. It now holds only the name and the start.
- Names of other languages' calls were first kept under a lock for each process, which asked for the process's id on every call. A table of write-once slots needs neither.
