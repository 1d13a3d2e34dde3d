# Preloading large commits

**The problem.** A host's log is replicated in order. So while an entry of 8 MiB crossed a link of 50 Mbit/s, every later
commit on that host waited for 1.3 s, and again for the decision, which logs the same values. Wakeups had been given
five ways to go ahead of such an entry, but [a deferred take ends with a commit](bugs/deferred-takes-wake-late.md), which cannot.

| option | verdict |
| --- | --- |
| Serve no take while a large entry is in the log, and rerun its body instead. | The take would end no sooner. |
| Log the values in slices, and have the commit's entry name them. | Slices would become state, with rules for snapshots, backups and failovers. |
| **Send the values first, outside the log, and shorten the appends.** | Chosen. Neither the log nor the disk changes. |

The leader sees a commit only once a majority has its values, so to the kernel this is a slow network. An append
is then shortened by references to those values. The encoder notes where each long value went, and a load knows its values by their
addresses. That needs no knowledge of which mutations hold a value, and serves the decision too. A follower puts the entry together again before Raft sees it.

Beside a commit of 8 MiB at 10 Mbit/s, the slowest of a hundred small commits took over 5 s in the simulator, and now takes under 0.5 s.

## No search by content

Release 0.4 (`3eb9b55d`) found the values by searching each large entry for pieces of every load that it kept, once for each follower, on the event loop. It had been tried only on random
bytes, where a search takes long steps. Text has common phrases, so it went byte by byte, and [nodes stood still for seconds](bugs/search-for-preloads-stops-a-node.md).

One Python worker rewrote a variable on three local nodes, with their folders in memory. These are the ranges of three alternating runs, on a machine that others kept
busy. Release 0.4 was a release build, and the new code a development build with its assertions, so only the large differences mean anything.

| value | median write in 0.4, ms | now | nodes' CPU for each write in 0.4, ms | now |
| --- | ---: | ---: | ---: | ---: |
| text, 1 KB | 0.24 to 0.28 | 0.19 to 0.30 | 0.21 to 0.32 | 0.19 to 0.28 |
| text, 300 KB | 4.67 to 4.74 | 2.56 to 3.68 | 5.83 to 6.33 | 2.83 to 3.83 |
| text, 1 MB | 8.45 to 9.54 | 6.19 to 7.45 | 15.00 to 21.17 | 8.50 to 9.67 |
| random, 1 KB | 0.16 to 0.26 | 0.22 to 0.36 | 0.14 to 0.20 | 0.24 to 0.31 |
| random, 300 KB | 2.44 to 3.41 | 3.11 to 7.03 | 2.83 to 3.50 | 3.00 to 4.33 |
| random, 1 MB | 6.28 to 9.77 | 6.55 to 7.54 | 6.67 to 8.83 | 5.83 to 6.83 |

Dropping preloading would have deleted more. But a deferred take beside a large commit would again wake late, which P4 forbids.

## Which of the two mechanisms is needed

Five older rules let a wakeup pass a large entry. Each story in `lab/sim/tests/stories/large.rs` was run with its rule broken, at 50 Mbit/s:

| rule that is broken | wakeup with preloading | with the entry sent whole | the same, with the rule |
| --- | ---: | ---: | ---: |
| `DecisionsGoAhead` | 109 ms | 1,444 ms | 100 ms |
| `NewWatchesHearOfDecisions` | 189 ms | 1,345 ms | 131 to 546 ms |
| `LargePartsStartAnEntry` | 294 ms | 1,370 ms | 236 ms |
| `DurableVersionsGoAhead` | 172 ms | 1,353 ms | 156 ms |
| `ParksAwaitNoEnrolment` | 1 ms | 1,245 ms | 0.3 ms |

So none is needed beside a commit that is preloaded, and each is needed beside one that is not. A bulk load of short values is not, and is the commonest large commit.
Only preloading helps a deferred take. Both mechanisms therefore stay.

## The cost

- A commit with 256 KiB of values takes one more round trip, and one more copy at each replica. Its decision no longer sends them again.
  The rate of large commits on a fast link was not measured.
- A replica keeps up to about 27 MiB more, for two seconds after the last such commit is decided.
- The commit is validated later, so its first attempt is more likely to conflict.
- If its slices are lost on the way to every follower, the commit waits for a second, and is then replicated whole.

## What is left

Values of under 256 bytes are not preloaded, since references to them would save little, and a bulk load would be sent
nearly twice. Nor is anything while the host is short of room.
