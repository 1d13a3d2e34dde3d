# Counting a commit's instructions and cache misses

## The problem

A commit of `dispatch` cost the nodes 72 µs on 32 cores, and the target was 30. The event loop's share was to be halved.
**That was missed.** The nodes' own code now takes 12% fewer instructions, and on 32 cores a commit costs 61 µs in place of 70.
[A shorter path in the node](short-path-in-the-node.md) has the attempt before this one.

## The measure

The machine had no instruction counters, and other work kept it at a load of 100. So `lab/cost` runs eight nodes in one thread, on a made-up clock, with
the requests of 2,400 workers written out by hand. Every message is encoded and decoded. Callgrind counts its instructions exactly, and simulates
32 KiB of cache for code and 1 MiB in all. That one cache serves all eight nodes, much as a real loop finds its cache emptied by workers.

The program prints a digest of every byte that the nodes send or log. **No change below altered that digest.**

It leaves out the kernel, the sockets, the log's thread and enrolments. The simulated cache ignores prefetches, so it shows where misses are, and not whether they are hidden.

## The roofline

At 200,000 commits a second and 20 to a turn, a commit took 70,500 instructions, 2,600 misses of the code cache, and 330 misses of data in the 1 MiB.
Its 1.5 parts make 5.7 mutations, which three replicas apply.

| stage | instructions before | after | misses of data, before |
| --- | ---: | ---: | ---: |
| the leaders: validating, applying, encoding the log | 25,400 | 21,400 | 77 |
| two followers decoding entries | 5,900 | 5,900 | 18 |
| applying them, and the leader's settling | 10,200 | 7,400 | 72 |
| the gateway taking requests | 7,700 | 7,200 | 30 |
| the gateway taking replies | 5,800 | 4,700 | 43 |
| the gateway's prefetching | | 1,100 | |
| coding messages, the rest of each turn, and the measure's own buffers | 15,500 | 14,500 | 92 |
| all | 70,500 | 62,200 | 332 |

At three instructions a cycle, 70,000 would take 7 µs. The measure took 23 to 28 µs beside other work, so two thirds of the time was spent waiting for code and data.
The skeleton's 2 to 3 µs of node CPU in large batches has no timestamps, outcomes, intents or admission, and is out of this design's reach.

A turn costs about 35,000 instructions more. With two commits to a turn, a commit took 86,700 before, and 76,000 after.

## Each change

The figures are for one commit, and are those of the functions that the change touched. Only four builds were measured, so a row may include a little of another's gain.

| change | why | its own gain |
| --- | --- | --- |
| Outcomes are in a table with linear probing, whose slots are prefetched. | `IndexMap` missed two to five times in a row, and took 5% of a real loop. | 2,360 instructions became 1,320. In the measure's profile, its functions fell to about a third of their samples. |
| Cells are prefetched in short loops, and for decisions too. A chapter keeps the ranks of its words. | Each step took 350 instructions, so the processor waited for one cell at a time. | Prefetching went from 2,290 to 1,260, and writing cells from 5,460 to 4,630. |
| Undecided transactions are found by hash, and boxed. | A B-tree moved 150 bytes for each neighbour. | Adding and removing them went from 1,270 to 590. |
| Validation remembers the last variable. Idle steps of the leader are skipped. | Each write looked its variable up three times. | Validation went from 4,390 to 3,760, and 260 went with the idle steps. |
| The records of open requests are boxed, and a message takes 96 bytes. | They were copied to cold parts of large tables, and each move of a message called `memcpy`. | `memcpy` went from 2,750 instructions and 96 misses to 1,190 and 61. Allocating rose by 150. The two were not measured apart. |
| A commit's references are listed only when a collection asks. The gateway skips idle steps. | Every claim listed them. | Starting a round went from 2,790 to 2,310, and routing events from 4,480 to 3,420. |
| A turn's packets are counted without sorting its messages. | | 950 became 510. |
| A short number is appended in one step. | It was pushed a byte at a time, through a call. | Encoding went from 5,630 to 4,490. |
| A turn does not search for alarms, timers, watches or dormant variables that are not there. | | A leader's poll went from 300 to 120, and followers saved 320. |
| The gateway and the leader prefetch their records for up to 64 inputs at once. | A reply led through a dozen cold records, one after another. | It **costs** 1,230 instructions. Misses outside the prefetching fell from 44 to 24 in the gateway's replies, and from 20 to 16 in decisions. |

Four alternating runs of the measure, on cores of their own beside a busy machine, gave these µs a commit:

| before | with the first seven changes, and the codec that lost | with all |
| --- | --- | --- |
| 26.8, 28.1, 23.0, 28.4 | 22.1, 26.5, 29.1, 26.3 | 15.6, 23.0, 22.0, 23.7 |

## On 32 cores

`86d10f7e` and `35a3c88f` took turns three times, as plain release builds with the same workers, flat out for 2 or 3 s. Every check passed.
The CPUs waited 1 to 2 s for the machine's host in each round, of about 400 s used. `dispatch` had 8 nodes and 2,400 workers, and "tasks" means 100 to a process.

| | commits a second, before | after | node µs, before | after |
| --- | --- | --- | --- | --- |
| unrelated processes, 3 million bins, thousands | 131, 140, 135 | 154, 158, 160 | 74, 68, 70 | 62, 61, 60 |
| tasks, 3 million bins, thousands | 147, 146, 143 | 175, 164, 165 | 59, 58, 60 | 50, 52, 53 |
| `--real`, tasks, 300,000 bins, thousands | 78, 79, 81 | 93, 87, 87 | 111, 109, 108 | 92, 99, 99 |
| `jobs`, 3 nodes, 2,000 tasks, thousands | 54, 48, 52 | 58, 57, 56 | 41, 45, 42 | 38, 38, 38 |
| `values --bytes 300000` | 963, 837, 916 | 859, 936, 893 | 3,883, 4,391, 3,984 | 4,214, 3,961, 4,030 |

Builds with PGO, an open loop and memory were not measured. PGO will already have had the part of the gain that comes from inlining.

## What failed

- **A codec of our own** ("Write and read postcard's varints a word at a time"). Coding was a quarter of all instructions, and postcard takes a varint a byte at a time.
  Taking a word at once cost 45 instructions, and most varints have only three bytes. Decoding was no quicker, since it is mostly serde moving values and allocating.
  All the gain, 2% of the instructions, was in encoding. Twenty lines of inlining kept about three fifths of that, so the 400 lines were taken out.
- **Shrinking the table of outcomes whenever a sixteenth of it was used.** Records are forgotten in waves, every 50 ms, so it kept being rebuilt, at 700 instructions and 27 misses a commit.
  It now keeps up to 16,384 slots, which take 640 KiB.

## Wrong guesses

- Instructions were expected to predict time. Coding had a quarter of them, and a tenth of a real loop's time.
- `tests/allocations.rs` was thought to count followers. Its hosts have none. The boxes raised its counts from under 12 and 22 to 14.4 and 28.7, and **its limits were raised to 15 and 29.**

## What is left

- Single variables are in a persistent B-tree. Searching such trees took 3% of a loop in `dispatch`, and 8% with `--real`. A hash trie would be quicker, but takes more memory.
- Mimalloc's lists of free blocks are cold. They took 2% in `dispatch`, and 5% in `jobs`.
- A transfer is 15% of the commits and half of the parts. Each of its parts is decoded on three replicas, and has three mutations of its outcome. Only another protocol or format would shorten that.
- The rest is flat: in the last profile of the measure, no function had over 2.7%.
