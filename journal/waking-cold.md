# What a freshly woken worker pays for

**Problem.** With 2,400 unrelated processes on 32 cores, a worker took 108 µs for a commit of `dispatch`, or 64 with PGO. The target was half of each.
[Two rounds of shortening its code](short-path-in-the-worker.md) had gained a fifth and 8%. The second ended by saying that two fifths of the cost goes with the code's addresses,
"which a library cannot choose". But it can choose their low bits, and on one machine those were all that mattered.

**The target was missed.** On that machine the changes took about a third off a plain build, and a fifth off one with PGO. [On another, with 32 cores, PGO gained nothing from them](#with-pgo-and-on-32-cores).
Unless stated, figures are from the first: a busy virtual machine on AMD's Zen 5, with Linux 7.3 and no hardware counters.

## The roofline

These are for one commit, in a plain release build before the changes. The counts are Callgrind's, with its caches emptied at each wake.

| | count | |
| --- | ---: | --- |
| wakes | 1.6 to 1.8 | one for each answer, and 0.6 for the benchmark's timer; about 1.0 flat out |
| system calls | 2.4 | `epoll_wait`, and the benchmark's `timerfd_settime`, as counted before |
| threads, page faults | 1, and 0.02 | so there is no hand-over to remove |
| instructions | 39,000 | in 720 function calls, with 23 looks at the clock and 16 allocations |
| lines of code | 2,240 | in about 280 pages; Tessel's crates have half of them, and no function has 6% |
| lines of data | 470 read, and 380 written first | in about 80 pages |

Of 123 µs in one profile, the kernel had 18, the C library and the clock 16, and the program 89. So a worker ran at under a fifth of an instruction a cycle.
The kernel's share and 10 µs for the instructions make a floor of about 30 µs, and the bare skeleton takes about 20.

A small program then priced each cause. Its 200 processes take turns on one core, and each runs the same chain of 2,000 conditional jumps, which takes 5 µs when warm.

| µs for the chain | at random addresses | at multiples of 2 MiB | of 4 MiB | of 8 MiB or more | at one address |
| --- | ---: | ---: | ---: | ---: | ---: |
| in 250 scattered pages | 62 | 22 to 41 | | | 23 to 26 |
| in 250 pages side by side | 36 | | | | 6 |
| in 63 pages side by side | 23 | | | | 6 |
| scattered over huge pages | | 8 to 15 | 6.5 | 5.2 to 7 | 5.4 to 6 |
| the same, with indirect jumps | | 14 to 19 | 7.5 | 5.1 to 7.7 | |

So there are two costs, of about the same size. **Page tables** belong to one process, and are cold when it wakes. **Branch predictions** are shared by all processes whose
code has the same low 23 bits of address, and the higher bits do not matter.

## What each change gains

Unpaired runs varied by a fifth on this busy machine. So each run had two or three builds at once, in different workers. Each build had cores of its own, and they swapped cores
during the run. There were 3 nodes, 600 unrelated workers, 8 cores and about 30,000 commits a second. The workers were a release build of only the benchmark's worker.

| change | worker µs a commit, without and with it | gain |
| --- | --- | ---: |
| 1. The program is loaded at a multiple of 16 MiB | 142 and 110 | 23% |
| 2. Its code is in huge pages | 110 and 96; 109 and 96 | 12% |
| both, as `tessel::align_code` | 137 and 99 | 28% |
| 3. Fewer visits to the session and the clock, names kept between reports, and whole words through the rings | 110 and 105; 101 and 101; 114 and 109 | 3% |
| 4. Prefetching the session, the attempt and the call's future | 105 and 104; 101 and 97; 109 and 107 | 2% |
| the same, with 100 tasks to a process | 61 and 57; 66 and 62 | 7% |

Two builds of nearly the same code differed by 5%, so the third gain is not established. The fourth was switched within one build. Changes 3 and 4 were reverted, since the runs on 32 cores that had them were no quicker. Their commits are "Visit the session and the clock less often in a call" and "Have a woken worker ask for its session's and its call's memory all at once".

**How the library aligns a program.** The kernel loads a program at a multiple of its largest alignment. `align_code` is inlined into its caller, and adds three padded sections there.
So it needs no flag for the linker, and a program that does not call it is unchanged. It was linked with both `lld` and GNU `ld`. The huge pages are the page cache's, so all processes share them.
The benchmark's workers make this one call, which the guide teaches. Nothing else in them has changed.

**Why it is not the default.** It takes 12 bits from the random address of the program's code, and leaves 16 here. A library should not do that unasked, and `tessel` itself links the library.
For the same reason the libraries of the other languages are not aligned, so they gain nothing.

## With PGO, and on 32 cores

Here the unaligned program is a copy of the same file, with the alignment in its headers reset.

| worker µs a commit, with PGO, on 8 cores | unaligned | aligned | aligned, without change 4 |
| --- | --- | --- | --- |
| offered 33,000 | 91, 101 | 76, 82 | 77, 85 |
| flat out, by the benchmark's own count | 73, 65 | 51, 52 | 49, 53 |
| the same, with 2,400 workers | 74 | 63 | |
| 100 tasks to a process, offered 33,000 | | 39, 37 | 44, 41 |

Then `scripts/pgo` built the commits before and after all four changes on a quiet machine of 32 cores. They took turns flat out for 4 s, with 8 nodes, 3 million bins and 2,400 unrelated workers.
The CPUs waited under 1 s for the machine's host in each run, and every check passed.

| | thousands a second | worst p99, ms | node µs | worker µs |
| --- | --- | --- | --- | --- |
| before | 194, 185, 183 | 23, 22, 24 | 49, 51, 52 | 65, 66, 67 |
| after | 178, 181, 178 | 25, 24, 23 | 53, 53, 53 | 64, 65, 65 |

So **there the workers gained 2%, and the rate fell by 4%. The cause is not known.** That machine's model of processor was not recorded, nor whether its workers got huge pages.
An older processor may use an address's high bits too, and PGO leaves little for huge pages to gain. Or the cores may have been idle so often that no predictions lasted: nodes and workers used only 21 of them.
To tell these apart, run the benchmark there under `setarch -R`. A later plain build with changes 1 and 2 took 95 µs on such a machine, against the earlier 108, but the two did not take turns.

Nothing was timed through the C ABI. With only six Rust workers, whose memory stays warm, change 4 cost nothing: 51 and 89 µs with it, and 54 and 92 without.

## What failed

- **A fixed address added nothing** to the alignment on Zen 5: 90 µs with either. So the release does not give up its randomisation. Linking the C library statically, which aligns that too,
  gave 90 against 94, and 86 with a fixed address as well. That is too little for losing `LD_PRELOAD` and the system's resolver.
- **Other alignments.** 64 KiB gained nothing (175 against 169). With huge pages, 2 MiB gave 131, 16 MiB 117, and 1 GiB 118.
- **mimalloc** was slower than the system's allocator, at 98 against 90, although its code is aligned with the program's.
- **Collapsing the pages in every process** took 4 to 9 ms each, even when they were already huge. A process now looks first.
- **Prefetching more.** Loading the whole heap at each wake saved 20 µs of 98, but cost 27. That is the most that any prefetch of data could gain, and over half of it is in Tokio's and the program's
  own memory, which the library cannot find. The stack gave 1 µs, and one line from each page of the heap 2. Loading all the relocated tables saved 7 µs, and cost 22.
- **A wrong guess** was that system calls or hand-overs were left to remove. The library makes none while its node is awake, and the timeout of `epoll_wait` is 3% of the time.

## What is left

Of about 90 µs at a steady rate, the kernel now has 21, the C library and the clock 18, and waits for the heap 21. The allocator is 8%, spread over 16 allocations.
Holding back a bell until a worker has several answers was not built: it adds to the latency, and a worker seldom has two calls open.
