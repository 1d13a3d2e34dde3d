# A large cluster did not come back from a full restart

**Found by** [a benchmark of 1,000 nodes on one machine](../thousand-nodes.md). The simulator then showed it with 12.

**How it showed.** The simulated network carries 200 packets a second for each node, and the load needs about 120. After every node had restarted, 6 nodes took
about 15 s to commit again. Clusters of 12, 24 and 60 committed nothing in 20 s. Each of 60 nodes sent these messages in a second:

| | calls | Raft | questions | polls | probes | searches for a relay | pings |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before the restart | 59 | 75 | 0 | 0 | 0 | 0 | 0 |
| in the second second after it | 0 | 0 | 139 | 62 | 86 | 709 | 238 |
| in the twentieth | 0 | 8 | 149 | 68 | 69 | 141 | 10 |
| in the fifth, with the fix | 2 | 2 | 2 | 4 | 43 | 39 | 0 |

**The cause.** Questions, polls, probes and calls for a relay were repeated on fixed timers, and together took more than the network carries. The failure detector's
timeout should have grown, but it counts only delay beyond a link's shortest round trip, and only after 16 samples. After a restart every link is new, and has never been measured without a queue.

**The fix.** A typical round trip of over 200 ms now counts as congestion, on new links too (`base/src/detector.rs`). The timeout follows it, and so does the pause between all those
repeats (`node/src/repeats.rs`). The changes that had been withdrawn are back as well: gossip carries only a map's changes, and a node of a cluster of over 16 rations what it does about silent peers.
With those alone, 36 nodes took 34 s to keep up again.

**On real processes,** `dispatch` lost a zone, got it back, and then had every node restarted. It ran once for each case, with debug builds on 8 cores that other work shared. Before the fix, 240 nodes
recovered. With 360, the rate fell from 600 a second to under 100 when the zone returned, and 1,083 calls never ended. With the fix, 360 kept their rate through the return, and every host was served 26 s after
the restart. That run passed every check but one: 354 wakeups were late.

A release build of `ca2a2441` then ran 999 nodes in three zones, once, with 1,998 workers and 1,500 calls a second, on 32 cores and with its folders in memory. It kept its rate through the loss of a zone,
and stood still for some seconds when that returned. After the restart of every node, it had caught up in about 50 s. Every call ended, and every bin and job was right. **It failed the check of wakeups:** 493 were late,
by up to 6.5 s, all after the zone's return. The benchmark says that each of those workers lacked a core. The cluster was not overloaded on purpose.

**What is left.** In the simulator, 240 nodes commit nothing for 19 s, and end only two fifths of their calls promptly after 30. That takes minutes to simulate. 100 nodes are still behind after 30 s too,
so `known_issue_over_a_hundred_nodes_come_back_as_soon` has 120, and takes about a minute.

**The cost.** Where most round trips take over 200 ms, elections and repeats wait for two of them. In a cluster of over 16 nodes, a lost question or poll is repeated after a millisecond for each node.

**The tests.** `lab/sim/tests/mass_recovery.rs`, which prints the messages by kind with `--nocapture`.

**In 0.6** the rule `RepeatsFollowRoundTrips` was deleted with the code for 0.4, since only a test of that format needed it. 120 restarted nodes then committed nothing for 30 s,
so it is back. With it they regain their rate after 24 s, and that restart is now the rule's test.
