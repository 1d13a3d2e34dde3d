# A lead stayed on a slow machine

**Who found it.** A run on 80 machines, where seven of the 13 that lost over a core never gave up their leads. Outside tests then showed five ways on real nodes.

**How it showed.** Commits took 3 to 60 times as long as before, for good, and `tessel status` said healthy.

| the machine | the cause | now |
| --- | --- | --- |
| was slow in bursts | One good half second restarted a count of two slow seconds. | The lead moves. |
| had mildly slow followers | A follower that waited a millisecond for a core could not count as quicker. | The lead moves. |
| shared a slow uplink with a neighbour | Its network was judged by its nearest neighbour, of any host. | The lead moves. |
| took a large value each second, on slow links | Each large value restarted the count. | The lead moves. |
| had links of 2 Mbit/s | Small packets cross those quickly, so its mean round trip is short. | The lead still stays. |

A home that was deposed for long stalls was also given its lead back at once, up to eight times, since all the evidence ended with each term.

**The fix** is [one comparison of the last four seconds](../evidence-of-slowness.md).

**What is left.** A leader could time its entries on a narrow link. But a follower has only small packets to compare with, so a cluster whose links are all narrow would pass its leads round and round.
Followers would have to send each other probes as large as the leader's entries. `known_issue_a_lead_leaves_a_narrow_link` shows it.

**What it cost** is in that entry too.

**The tests** are in `lab/sim/tests/stories/slow_machines.rs`, from `a_lead_leaves_a_machine_that_loses_over_a_quarter_of_its_cpu_within_three_seconds` on, and in the replicas' own `slow_machines.rs`.
