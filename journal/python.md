# Python, and the rest of the toolbox

## One implementation, two ways to wait

The extension turns each future of the Rust library into a task. The retry loop is the library's own: its
body hands the attempt out to Python and waits to be told how Python's body ended. So deadlines, doubts
and delays mean the same in both languages.

A blocking call does the connection's I/O on its own thread. Under asyncio a task is polled on the loop's
thread, and one I/O thread wakes it through a socket pair. `pyo3-async-runtimes` was not tried: this way no
thread of ours ever takes the GIL, so none can be caught out by a fork or by the interpreter's exit.

Rust keeps a branch's writes apart from those of joined futures by watching each poll. That cannot work
under asyncio, where `gather` starts tasks that are polled from outside the branch, so there a branch has
the attempt to itself and the others wait (`_scope.py`).

A stored dataclass does not name its class. A tag would have brought it back unasked, but would show in
what Rust and `tessel get` see, and let the writer choose what the reader constructs.

## The done-point

`python/benchmarks/transfers.py`: one blocking worker, two reads and two writes, Python 3.11 in a fresh
virtual environment, 8.6 MiB when bare. The machine had 32 cores, a load of 75 to 180 and a disk shared
with builds, so speeds are rough and mostly show the disk.

| the node | transfers a second, over several runs of 2 to 3 s |
| --- | --- |
| one, with its folder in memory | 3,400 to 12,900, at 43 to 143 µs of the worker's CPU each |
| one, on the shared disk | 390 to 1,900, while a bare `fdatasync` there ran at 590 to 7,200 a second |
| three, on the shared disk | 530 to 980 |

So the worker is well past 2,000, but that has **not been seen on a disk**, which needs a quiet machine.

Memory was the hard part, and my guess that the extension would add about 2 MiB was wrong.

| step | resident, MiB |
| --- | --- |
| at first, after the first transaction | 15.7, of which 4.6 was the extension's code and tables |
| and once 150,000 had been committed | 18.3: sent releases were kept for 3 s, however many |
| built for size, and without importing `typing`; after the first transaction | 12.5 |
| TLS had been added; at most 8,000 releases kept; the benchmark's peak | 14.4 to 15.0 |
| at most 4,000 | 14.2 to 14.7 |

Nearly all of the extension's code is resident, though a worker runs little of it. Neither `opt-level = "z"`
nor sorting its sections changed that. The price of building for size is a slower `pip install`: 1.5 to 3
minutes on this machine, against 49 s. The margin is thin: a program that imports `typing` adds 1.3 MiB,
`dataclasses` 2.8 and `asyncio` 11, so the package itself imports none of them for a blocking program.

The peak later crept up to 15.0 to 15.2. The kernel maps 64 KiB around each page that is run, and the worker's functions
lay scattered among the node's. So `python/layout.ld` gives what a worker seldom runs sections of its own.

| kept apart | resident, of 4,184 KiB of code | the benchmark's peak, MiB |
| --- | --- | --- |
| nothing | 3,356 | 14.9 to 15.1, in 5 runs |
| the node, TLS and backtraces | 2,776 | 14.4, in 1 |
| and sorting (chosen) | 2,520 | 14.1 to 14.3, in 5 |
| and B-trees | 2,520 | 14.1, in 1 |

The five runs of each were alternated, on a busy machine, against one node with its folder in memory. They made 3,100 to
5,500 transfers a second, which is too rough to tell the two apart. The pages saved are the file's, which
a machine's workers share, so this lowers each one's resident size and not its private memory. A worker that uses TLS, or is a node, gains less.

## Maps

A key must conflict and park alone, even while it is missing. Buckets in an array cannot give that, and an
array large enough for collisions to be rare costs a 3 KiB page for each key. So the core has one more
shape, the *table*: a sparse array with a cell at every 64-bit index. Reads, writes, marks, turns and
watches treat its cells as any others, and the only new question is a listing of the indexes in use.

Two million integer entries went in at about 80,000 a second from ten processes, took a node to 129 MiB,
and were paged through in 3.9 s. One transaction listed 200,000 in 0.6 s.

A removed key keeps its cell. If its version went back to "never written", a reader could take a span that
covers the time when it was there. Raising the version of all missing keys instead would wake everyone parked
on one. So a map whose keys keep changing grows until it is dropped, and that is still to be solved. The simulator
makes no tables, either: maps are tested on real nodes only.

## Delays

Haskell's `registerDelay` is a variable that a timer writes. Here that would be a commit for each timeout, which
fails just when a host is down. A delay is instead a time that the worker keeps, and that cuts its park short.
