# The separate nodes of a first machine served from an old disk

**Who found it.** An outside test of disks and replacements.

**How it showed.** A cluster began as three `tessel node` processes on one machine, and grew to three machines. The first came back cut off, on a disk from before. It served old values, and confirmed writes that were lost.

**The cause.** The nodes of a machine counted as one disk [only with `--nodes`](old-folder-of-a-whole-machine.md).

**The fix.** They always do. Separate nodes may have different `--peers`, so a node that waits for a witness also leaves its neighbours unanswered. A neighbour that has kept
running shows that the disk is not old. Copies of a quorum's running nodes wait for the word that the originals have stopped.

**The cost.** Such a cluster spreads only once `--peers` name another machine. When its whole machine restarts, it waits for every address in `--peers`, even one that is out of date.

**The tests.** `separate_nodes_of_a_first_machine_serve_nothing_from_before_the_cluster_grew`, and the search with `MachineIsOneDisk` or `NeighboursAwaitWitnesses` off.

**A second case.** An outside test of the fix found that only the leader's `--peers` were checked before a host spread. That node holds no one back on a disk
from before it had a replica. Now each answer says whether its node lacks a seed on another machine, and a host does not leave while a permanent neighbour does.
`tessel status` names those nodes. Answers can say so only once the upgrade is finalised. The test is `nor_if_the_first_node_to_get_the_new_peers_had_no_replica_then`.

**Since 0.5** no cluster has this shape, since [a cluster is on one machine or on at least three](../founding.md). Commit 3eb9b55d has the code and the tests that this page names.
