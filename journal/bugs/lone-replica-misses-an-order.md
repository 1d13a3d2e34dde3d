# A once-lone replica could lead alone with an old disk

**How it showed.** It was suspected from reading, and a story then showed it. A host with one replica grew to three. Before the map recorded that, a second
order named two other nodes. The first node came back with the disk that it had alone, and served old data.

**The cause.** Such a replica asked only the nodes of the current order, which had no replica yet and knew nothing. The nodes of the replaced order had votes.

**The fix.** It asks every node that an unfinished order has named (`Move::visited`), unless that node has been dismissed.

**The cost.** A lone replica that restarts in the middle of a move also waits for the nodes of a replaced order.

**The test.** `a_once_lone_replica_asks_the_nodes_of_an_order_that_was_replaced` in `replica/tests/moving.rs`, with the rule `LoneReplicaAsksAllVisited`.
