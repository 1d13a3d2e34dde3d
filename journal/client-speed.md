# The CPU that each client spends on a call

## The problem

A move between two records had been timed at 840 µs of CPU in Python with asyncio, and a dataclass's write at 170 µs. The targets were
150 µs for the move, 10 s to scan 3 million records, and twice Rust's CPU for a call in Go, Java and TypeScript. The benchmark of the
clients gave only rates, which hid that Go and Java used three to six cores to reach 60% of Rust's one.

So `clients/conformance/benchmark.py` now reads each process's CPU clock. It showed that my starting point was out of date: the test for
[simple types](python-values.md) had already brought the write to 11 µs, and the move to 112 µs with 64 calls in flight. The worst gaps were the scan,
and Go, Java and TypeScript at five to nine times Rust's cost.

All runs below had 8 of 32 cores, ahead of other work, on a machine whose load was 40 to 140. The same program's cost varied twofold from
one minute to the next, so **a difference of under a quarter is not established**. Versions ran alternately. A cell is the median of three
or four runs of a few seconds, with their range. The old Python package was built in the `release` profile, and the final one as it ships.

## Where it ended

These are CPU microseconds for a move between two records of five fields, before the Rust library's own path was shortened.

| | 1 in flight, before | after | 64 in flight, before | after |
| --- | --- | --- | --- | --- |
| Rust | 68 (39 to 103) | | 21 (18 to 22) | |
| Python, asyncio | 375 (292 to 394) | 318 (223 to 351) | 112 (90 to 123) | 83 (73 to 111) |
| Python, threads | 263 (222 to 266) | 219 (179 to 234) | 372 (368 to 384) | 292 (279 to 357) |
| Go | 502 (426 to 514) | 203 (202 to 209) | 113 (106 to 141) | 108 (95 to 117) |
| Java | 552 (331 to 610) | 488 (348 to 580) | 125 (98 to 127) | 98 (90 to 120) |
| TypeScript | 569 (422 to 946) | 475 (433 to 530) | 97 (80 to 114) | 94 (66 to 106) |

Python meets its target only with many calls in flight. The other three **miss** theirs, and so does the scan.

## Python: a plan for each type

| option | verdict |
| --- | --- |
| A native codec for simple types, from bytes to objects, beside the Python one | Not built. It would be the quickest, but each rule and error would exist twice. |
| Generate Python source for each type | Not built. It keeps a Python call for each part. |
| Python plans each type once, and the extension walks the value | Chosen. The three Python walks are gone, and what is rare calls back. |

A reader's plan is made when a value first needs it. That lets a type hold itself, and keeps each error where it was. Old and new were
compared on 6,634 generated types, each with its value and six damaged copies. The 165,850 results of reading, checking and merging,
25,878 of them errors, were the same in value, text, path and exactness.

| µs, three runs | write, before | after | read, before | after |
| --- | --- | --- | --- | --- |
| a dataclass of five | 10.9 to 11.6 | 4.7 to 6.7 | 10.7 to 16.9 | 5.0 to 5.6 |
| 1,000 integers as `list[int]` | 63 to 92 | 69 to 76 | 146 to 161 | 60 to 71 |
| a pydantic model of five | 9.9 to 14.5 | 12.3 to 13.4 | 17 to 25 | 20 to 22 |

With the plans alone, in one run, the dataclass's write went from 10.6 to 4.7 µs, and its read from 10.1 to 5.1. Models gained nothing that I
could measure. Over half of a model's `modify` is the merge that keeps unchanged fields. An exact reading could skip it, but that changes
what is stored beside a model in rare cases, so I left it.

The rest was measured only together: a write makes no task, a poll no longer asks for the keeper, the loop's bell is an eventfd, and an attempt
leaves no cycle. An empty asyncio call went from 13.9 to 12.7 µs. A forked worker has 2.2 MB of its own, against 2.4 before.

A scan of a map of 3 million records took 40 s of CPU in one run, and now takes 13 to 20 s in four, and 17 to 45 s in all. An array takes 15 to 17 s of CPU.
At the machine's quietest, 100,000 records took 3.0 µs each, which would just meet the target. The profile is flat: half is the interpreter
making objects, and most of the rest is decoding into `Dynamic` and freeing that. Decoding bytes straight into objects is the next step.

## The C ABI: fewer threads to wake

A node's answer woke the library's thread, which woke the pump, which woke the caller. With one call in flight, nearly half of Go's CPU was in the
kernel. Now the thread that waits in `tessel_next` does the I/O. That had been [rejected](clients.md) because a paused pump would stop deadlines and failover.
So the library's thread stands by, and takes over within 20 ms. It costs a wakeup every 10 ms while calls are being made.

| Go, µs | 1 in flight | 64 in flight |
| --- | --- | --- |
| before | 388 (351 to 450) | 112 (85 to 137) |
| the pump does the I/O, with mimalloc | 335 (302 to 381) | 114 (113 to 128) |
| and a caller is its own pump | 194 (163 to 208) | 91 (86 to 110) |

Java gets only the first step, since a virtual thread that pumped would pin its carrier, and no interrupt ends a native wait. TypeScript and asyncio get neither:
an event loop would have to watch tokio's own descriptor, which tokio does not expose.

TypeScript now reuses the strings of field names, and makes a record without a list of pairs. By itself that took 256 calls in flight from 110 (80 to 115)
to 65 µs (57 to 77), but 64 calls only from 98 to 90. Laying out each Go struct once gained nothing measurable (82 against 91 µs). It stays because it replaces two caches with one.

## What failed

- **mimalloc in the shared library.** The allocator was an eighth of the profile, but TypeScript's cost stayed at 88 against 90 µs. It also crashed Node.js
  when a worker thread used the library after the thread that loaded it had ended.
- **Running every request on its caller's thread,** with no inbox. Go took 83 against 84 µs, and Java 111 against 89. TypeScript took 75 against 88 with 64 calls, and 82 against 65 with 256.
- **Yielding after each batch in Go's pump** gave 84 against 91 µs, and **`GOMAXPROCS=1`** 94 against 91. I had guessed that the scheduler's spinning was the main cost.

With 64 in flight, Go's CPU is 42% the native library, 28% Go and 25% the kernel. The native share alone is twice a whole Rust call, with no function above 5%.
My guess is that a call's state moves between cores at each of its five requests. To reach the target would take fewer crossings, as by sending the writes with `end`.

## Jobs, ranges, scans and the feed

`benchmark.py --work` times these in each client. Each cell is **one** run of a second or so, with one call in flight, on the same busy
machine. The library was built at level 2 without LTO, except Python's, which was built as it ships. Java's cells include some compiling.

| µs of CPU | Rust | asyncio | Go | Java | TypeScript |
| --- | ---: | ---: | ---: | ---: | ---: |
| put, claim and finish a job of 16 bytes | 55 | 353 | 348 | 642 | 662 |
| the same, of 30,000 bytes | 158 | 700 | 707 | 965 | 1,054 |
| a range of 10 records | 41 | 343 | 190 | 342 | 261 |
| of 1,000 | 1,375 | 4,719 | 3,671 | 5,958 | 3,207 |
| open a snapshot, and scan 10 records | 309 | 964 | 826 | 2,508 | 1,244 |
| and scan 1,000 | 1,002 | 5,955 | 3,534 | 4,212 | 4,060 |
| from the feed, a transaction of 10 changes | 47 | 125 | 117 | 156 | 76 |
| of 1,000 | 3,966 | 8,455 | 7,771 | 4,872 | 7,008 |

No feature has a gap of its own. The widest is the fixed cost of a small, lone call, so I looked at that again, and found nothing to remove.

- **I guessed that a read wakes the I/O thread just to be sent.** It does not: over shared memory the caller sends it. Counting context switches
  showed two for each thread in a call of two round trips, in TypeScript, Java and asyncio. That is the least for two threads. Go makes five in all.
- **I guessed that TypeScript's async hooks were costly.** The hook for new promises is 0.3% of its profile.
- With 64 calls in flight, none of Tessel's own functions has 1% of Go's profile, or 2% of that of TypeScript's main thread. With 64 Python threads,
  47% is the kernel, mostly switching between them.

`scripts/bench-clients` used to build Python's extension with debug assertions, and now builds what ships.

## Beside release 0.4

`3eb9b55d` and the clients of 0.5 ran alternately against the same three nodes, three times for 0.9 s. Both libraries were plain `release` builds, so 0.5's lacks the profile that it ships with.
The 8 cores lost 8 s to the host, and the machine's other cores were full. **The target, half of 0.4's CPU, is missed in every language:** no difference is outside the noise.

| µs of CPU for a move between records, one in flight | 0.4 | 0.5 |
| --- | --- | --- |
| Rust | 140 (138 to 204) | 134 (129 to 153) |
| Python, asyncio | 512 (374 to 642) | 648 (457 to 911) |
| Python, threads | 424 (234 to 631) | 309 (267 to 659) |
| Go | 525 (370 to 1,051) | 759 (278 to 829) |
| Java, which was still compiling | 1,571 (697 to 2,391) | 1,437 (1,095 to 1,851) |
| TypeScript | 951 (684 to 971) | 1,001 (827 to 1,077) |

Each cell below is one run of 0.8 s, with at most 1.8 s stolen from a group of fifteen. It gives µs of CPU with one call in flight, and then with 64.

| 0.5 | Rust | asyncio | Go | Java | TypeScript |
| --- | --- | --- | --- | --- | --- |
| put, claim and finish a job of 16 bytes | 336; 21 | 861; 173 | 768; 255 | 2,449; 272 | 1,691; 152 |
| of 30,000 bytes | 295; 105 | 1,120; 351 | 737; 533 | 2,828; 847 | 1,970; 466 |
| a range of 10 records | 130; 24 | 499; 155 | 330; 200 | 1,082; 209 | 773; 110 |
| of 1,000 | 1,433; 1,909 | 5,753; 6,685 | 4,439; 5,881 | 6,318; 4,969 | 3,257; 4,256 |
| open a snapshot, and scan 10 records | 584; 51 | 1,736; 224 | 2,958; 272 | 5,975; 1,538 | 3,119; 252 |
| and scan 1,000 | 1,187; 662 | 5,531; 6,793 | 6,548; 4,571 | 11,464; 3,650 | 5,016; 3,688 |

The widest gap is in small jobs with many in flight, at 7 to 13 times Rust's cost. In Go that is 32% Go, 30% the kernel, 27% the library and 10% libc. In TypeScript it is 38% Node.js, 30% the library, 16% the kernel and 15% libc.
No function of the library has 1.2% in either, or over 3.1% in a range of 1,000 from Go or Python. So nothing was changed for CPU. A lone call pays mostly for waking, as Rust's 336 µs against 21 shows, and halving that takes fewer threads to wake.
A lone caller opens only 16 to 20 snapshots a second in any language, which fits the rest that each cut earns the writers.

The one gap that was closed is in memory: [idle connections](bugs/idle-connections-held-every-handle.md).
