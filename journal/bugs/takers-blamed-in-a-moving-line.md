# A taker in a long line waits for over two seconds

This bug is **open**.

**How it shows.** On starved cores, `tessel torture` reports that hundreds of takers "made no progress" for over 2 s, while an
older taker at their queue committed at least every 0.9 s ([the runs](README.md#a-fault-test-that-still-fails)).

**The cause.** A queue hands on once a commit, unless its pops can go in a batch. A taker cannot join one if it reads more after its pop, or
pops in a later branch on another host. So it waits for one commit for each taker ahead of it. In the simulator, with flushes of up
to 30 ms, the last of 120 takers that read waits 4.3 s. It waits 0.6 s if they only write after the pop, and 0.1 s at a bag.

**What was tried.** For a while the check allowed a taker 200 ms more for each older taker that committed at its queue, as it
allows the calls at lists and accounts. That made no taker faster, and the check then passed any line that kept moving five times
a second, however long its takers waited. So the allowance is gone, and a taker has 2 s again. No test depended on it, since
`scripts/test` asserts none of torture's time limits.

**What a fix needs.** Those pops would have to go in batches too. That has not been tried.

**The tests.** `known_issue_a_taker_in_a_long_line_ends_within_two_seconds`, in `lab/sim/tests/stories/busy_queues.rs`, is expected
to fail. `a_taker_has_two_seconds_however_many_are_ahead_of_it` shows that torture's check fails such a record.

## With 18 nodes

`tessel torture --nodes 18 --seconds 45 --seed 3163616729` ran once for each row, in release builds, on eight cores of its own. With 18 workers those cores were nearly full, and an uncontended read took 31 ms at the median.

| build | workers | misses of P6 | longest standstill, ms | a push at the dock, median ms |
| --- | ---: | ---: | ---: | ---: |
| before [pops read ahead](pops-took-a-round-trip-each.md) | 18 | 109 | 3,213 | 1,589 |
| after | 18 | **29** | 2,655 | 153 |
| after | 6 | 0 | 889 | |

Six workers meet the same faults of nodes, and the same patience of a large cluster, and pass. So the misses follow the length of the lines. Nine of the ten that were printed were deferred takes from one queue,
which has 54 takers. A deferred take that found the front reserved was refused, and ran in place. So once a line had formed every taker joined it, which [has since been mended](deferred-takes-joined-a-line.md). Patience was not switched off in any run.
