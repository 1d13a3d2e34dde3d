# The short path in the worker

**Problem.** A worker process spent 77 to 89 µs of CPU on a `dispatch` commit, flat out on 8 cores. A bare
skeleton of the same work spends 10. The target was 35. **It was missed:** these changes save about a fifth in a
release build, and perhaps a tenth in a production build.

## Where the time goes

The same release build, with 600 workers on 8 cores, gave these figures. Each is one run on a busy machine.

| the workers are | worker µs a commit |
| --- | ---: |
| tasks, 100 to a process | 25 |
| forked processes | 54 |
| unrelated processes, with address randomisation off (`setarch -R`) | 83 |
| unrelated processes | 126 |

So a worker pays far more for being cold than for its instructions. The probable cause of the last step is that
branch predictors go by virtual addresses, which unrelated processes do not share. The machine has no counters
to confirm that. In a profile of unrelated workers, the kernel had 14%, libc 14%, Tokio 12%, the benchmark 6%
and B-trees 5%. No function of Tessel's had 2%.

## The changes

Each row includes those above it. The figures are worker µs for a commit of `dispatch --classic`, flat out, from
release builds. Each run had 3 nodes, 600 workers and 8 cores, and four ran side by side on 32 cores, which makes
all of them slower. A cell has the median and the range of three or six runs of 3 seconds.

| change | unrelated | forked |
| --- | ---: | ---: |
| before (`aac9aa22`) | 139 (127–142) | 104 (96–120) |
| 1. read in the wakeup, and encode without a copy | 122 (117–131) | 98 (92–99) |
| 2. small maps and reused attempts | 113 (113–117) | 101 (85–103) |
| 3. smaller futures, and one copy of the locking code | 121 (113–127) | 90 (88–101) |
| 4. nothing for reclaiming without a handle, and 5. plain keys | 111 (111–119) | 84 (84–90) |

The total is outside the noise, but most single steps are not. Step 3 helped forked workers and may have hurt
unrelated ones.

1. **The runtime's waker for the connection reads the ring itself** (`link/inbox.rs`), so a response runs one
   task and not two. The session encodes each request from where it lies. A small request is no longer encoded
   once just to be measured, and its seal is not computed a second time.
2. **An attempt's maps are sorted vectors until they have 16 entries,** and a thread reuses the buffers of its last
   few attempts. A B-tree with one entry had cost an allocation of 280 to 936 bytes.
3. **Rounds, parks and refusals are boxed,** so they do not enlarge the futures around them. A call's future fell
   from 3,280 bytes to 2,610. All the uses of an attempt share one copy of the code that locks it.
4. **An attempt that has met no handle skips registration,** once its session is enrolled and its holds are settled.
5. **A key of text or integers is encoded once,** and not once for each form that an earlier version might have used.

| other workloads | before | after |
| --- | ---: | ---: |
| default bodies, forked | 92 (90–97) | 73 (72–78) |
| default bodies, unrelated | 105 (104–107) † | 104 (100–106) |
| default bodies, tasks | 44 (41–48) | 34 (34–35) |
| `--records`, in plain maps | 259 (257–277) | 204 (182–222) |
| `--real`, in plain maps | 380 (363–422) | 315 (288–320) |

† These ran beside lighter neighbours: their nodes took 52 µs a commit, against 65 for the same node code
afterwards. So that row shows no gain, but is not a fair comparison.

After step 3, `--records` took 232 (211–267), so steps 4 and 5 gave it about 28 µs.

Production builds gained less. Three alternating runs of `--classic` on a busy machine, against the same nodes, gave
80 (68–83) before and 73 (72–80) after for forked workers. For unrelated ones they gave 122 (115–128) and 109
(106–127). The ranges overlap. There "before" is `8085630d`, which had no deferred operations or copied variables.

With `--classic` and 12 workers, allocations fell from 30 a call to 17, of which 2 are the benchmark's. Bytes moved in
copies of 200 or more fell from 16,800 to 8,600. `crates/tessel/tests/allocations.rs` holds four kinds of call to
their counts. The benchmark's own code was not changed.

## What failed

- **A wrong guess.** Adding up the profile's lines suggested that these changes would save over a third. Much of a
  line's cost is probably the first touch of a page, which passes to whatever touches that page next.
- **Reviewing old releases in batches,** every 200 ms, saves a cache miss for each response. But a worker then repeats
  more releases when it reconnects, and the simulator's test of a flood that reconnects failed in a build that had it.
  It was removed.
- **Huge pages** for the workers' heaps gave nothing (134 µs against 126). For their code the result was within the
  noise (68 and 79 against 85 and 74).
- **Having the waiting call read the ring** was not built. With several calls, one would be woken to read for another,
  through all the layers of its future, and would have to hand the duty on when it ended.

## A second attempt, for 0.5

The target was to halve the cost in a freshly woken worker. **It was missed: the gain is 8% with processes, and 7 to 13% with tasks.**

Unpaired runs varied by a fifth, so each run here had both builds at once, in alternate worker processes, and compared their CPU time. Runs had 3
nodes, 600 unrelated workers, 20,000 commits a second and 8 cores of a busy machine. The workers were a release build of only the benchmark's
worker, before calls were timed for `tessel top`.

| worker µs a commit | three runs with processes | two with 100 tasks to a process |
| --- | --- | --- |
| before | 130, 117, 120 | 62, 80 |
| 6. an attempt's whole state is reused and cleared in place, and a first attempt has no tables of locks | 122, 112, 114 | |
| 7. and the usual path is inlined, with its rare branches marked cold | 119, 108, 111 | 58, 69 |

**What a commit uses.** `strace` shows 1.8 calls of `epoll_wait`, and 0.6 of `timerfd_settime` by the benchmark. The library makes no other system call unless
its node is asleep. A worker is switched in 2.0 times. Under Valgrind's Lackey, a call made 17 allocations and read the clock over 20 times. It touched about 2,200 lines of code in 280
pages, took 2,000 different jumps, and touched 530 lines of data in 80 pages and 270 lines of stack. The skeleton's worker takes 20 µs.
The worker's crate has 40% of those lines, and the changes took about a tenth off its share. Tokio, the standard library, `serde` and the benchmark have most of the
rest. So even a crate that cost nothing would not halve the total.

**Where the cold cost comes from.** One run each, flat out, gave 104 µs for unrelated processes, 64 with address randomisation off, 63 for forked ones and 35 for tasks.
So two fifths of the cost goes with the code's addresses, which a library cannot choose. The large gains are in how the program is built: a profile, or a fixed address.

**What failed.** Prefetching after each wake, from a preloaded library, gained no more than the noise. Paired runs gave 123 and 113 µs without it, 120 and 117 for the stack, 120 and 114 for each page of the
heap, and 118 and 113 for those and the table of imported addresses. Half of the call sites go through that table, which I wrongly took for the reason that forked workers are cheaper.

## Many tasks in one process

With 300 tasks to a process, `dispatch` had a p99 several times that with 100. Credits were suspected. But each of the benchmark's processes has one thread, and three times the tasks give it three
times the work. In a run that showed it, at 20,000 a second on two threads, the p99 was 69 ms and one thread was 95% busy throughout. A call costs a thread with 300 connections 55 to 90 µs at a steady rate, and
only gets cheaper once a backlog lets it batch. So the thread settles at whatever backlog lets it keep up: alone, it kept up with 20,000 a second at 50 µs and a median of 53 ms.

On a quieter machine, the tail did not follow the number of tasks:

| tasks to a process | calls a second for each | thread busy, % | worst p99 in two runs, ms |
| ---: | ---: | --- | --- |
| 100 | 3,500 | 22 to 24 | 269, 14 |
| 300 | 3,500 | 22 to 32 | 7, 3 |
| 100 | 10,500 | 50 to 62 | 58, 16 |
| 300 | 10,500 | 53 to 59 | 12, 20 |

The two worst of those are unexplained. Threads also waited for a core for up to 16% of the time, beside nodes that spin. Nothing was run on 32 cores, and the gateway's windows were read but not traced.
At 55 µs, 300,000 a second needs over 16 threads that are always busy, so eight processes of one thread cannot reach it.

## What is left

A call still allocates its future, its attempt's handle, its notes, and the vectors of each request and answer. With tasks, libc takes a quarter of a worker's own time, most of it in the allocator.
A record map decodes a whole record to read one field.
