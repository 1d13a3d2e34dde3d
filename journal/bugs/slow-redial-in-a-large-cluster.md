# Links came back late in a large cluster

**How it showed.** It was found by reading. A node that is cut off from 999 peers dials each only every 6.3 s, so its links, and its
workers' wakeups, could come back that long after the network did (P4).

**The cause.** Beyond 16 dials at once, each is repeated less often, to avoid [a storm of them](../cold-start.md). No dial learnt
anything from another.

**The fix.** One of the dials connects every 100 ms, in turn. When a dial that had been failing ends in a link, all the others
connect within 500 ms (`Pacer` in `tessel-node/src/network/dial.rs`). That happens at most once in the time between a dial's
connects, so it cannot feed on itself in a network that is only congested.

At first, a dial that was under 300 ms old was not hurried, so its link could still come back seconds after all the others. And the
connect every 100 ms could go to a peer that had just been reached and had hung up, which may be overloaded. Both are fixed.

**The cost.** A node with over 16 failing dials may connect a little over twice as often as before, on average. Among 1,000 nodes,
the hurried connects are a burst of twelve times the usual rate. This was not measured under
congestion, or on a large cluster.

**What is still open.** If only a few peers come back, each is found only when its turn comes, unless it dials first. And if more come
back just after the dials were hurried, they wait too. To find any one of 999 within a second takes a thousand connects a
second, which is the storm again.

**The tests.** In `tessel-node/src/network/tests/links.rs`: `of_a_thousand_dials_one_is_repeated_every_tenth_of_a_second` and
`each_of_a_thousand_dials_is_repeated_within_a_second_of_the_first_link`, then
`a_dial_that_began_just_before_the_first_link_is_hurried_too` and `among_many_dials_each_is_repeated_a_tenth_as_often`. In `dial.rs`,
`known_issue_each_of_a_thousand_dials_is_repeated_within_a_second` is still expected to fail. None of them runs a cluster.
