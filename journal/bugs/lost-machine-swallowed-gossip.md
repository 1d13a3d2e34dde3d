# The loss of a machine swallowed the news of new leaders

**Who found it.** An outside test of the core, on three machines with eight nodes each.

**How it showed.** A second after one machine had frozen, reads of two of its hosts still took 2.1 s from nearly every other node.

**The cause.** A node gossips to four members with consecutive numbers, and a machine's nodes have consecutive numbers too. So all four hearers of a new leader
could be on the lost machine. News is not repeated, and the other gateways waited out their patience.

**The fix.** Where nodes share machines or zones, each also tells four members of a ring that is sorted by zone and machine: its two neighbours, and those a third of the way round, each way.
The loss of a machine or zone removes one arc of that ring, so the survivors stay connected. Among 300 nodes in three zones that takes at most 7 steps, and took 17 with only one of the far members. Maps use the same gossip.

Dealing the old ring out across the machines was rejected on paper. Among 24 nodes on three machines, a node's four tellers would then all share a machine.
Nodes of 0.5 would also have used another ring during an upgrade. The old edges therefore stay.

**The cost.** Such a node passes each piece of news to up to eight others, and not four. Nothing changes where each node has its own machine and no zone.

**The tests.** `so_they_do_when_a_machine_with_a_third_of_the_nodes_is_lost` in `lab/sim/tests/large_clusters.rs` fails without `GossipCrossesMachines`.
A unit test in `node/src/gossip.rs` bounds the steps from every node, for each lost machine or zone of 18 to 300 nodes.
