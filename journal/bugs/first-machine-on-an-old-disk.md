# The separate nodes of a first machine served from an old disk

**Who found it.** An outside test of disks and replacements.

**How it showed.** A cluster began as three `tessel node` processes on one machine, and grew to three machines. The first came back cut off, on a disk from before. It served old values, and confirmed writes that were lost.

**The cause.** The nodes of a machine counted as one disk [only with `--nodes`](old-folder-of-a-whole-machine.md).

**The fix.** They always do. Separate nodes may have different `--peers`, so a node that waits for a witness also leaves its neighbours unanswered. A neighbour that has kept
running shows that the disk is not old. Copies of a quorum's running nodes wait for the word that the originals have stopped.

**The cost.** Such a cluster spreads only once `--peers` name another machine. When its whole machine restarts, it waits for every address in `--peers`, even one that is out of date.

**The tests.** `separate_nodes_of_a_first_machine_serve_nothing_from_before_the_cluster_grew`, and the search with `MachineIsOneDisk` or `NeighboursAwaitWitnesses` off.

**What is left.** An outside test of the fix found that only the leader's `--peers` are checked before a host spreads. That node holds no one back on a disk
from before it had a replica. Every node of the machine would have to show that it has such peers. This is a known issue, with an expected failure in `lost_folders.rs`.
