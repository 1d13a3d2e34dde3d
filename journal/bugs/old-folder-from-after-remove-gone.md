# A folder from after `remove --gone` asked no witness

**Who found it.** An outside test of disks and replacements.

**How it showed.** One of two machines was declared gone, and the cluster later grew to three. The first machine came back cut off, on a folder from between. It served old values, and confirmed writes that were lost.

**The cause.** Its map still named the gone node among the directory's replicas. So the directory seemed to be kept elsewhere, and `--peers` were not asked. A peer at the gone node's address was passed over too.

**The fix.** A dismissed node counts for nothing. A machine that has most of a host's voters waits for all its `--peers`, wherever its map has the directory.

**What the search added.** The gone node may come back too, and answer the old folder. A neighbour with fewer `--peers` then made a majority with it. So neighbours are held back on two machines as well.

**The cost.** After `remove --gone` on two machines, take the node out of `--peers` before the other machine restarts.

**The tests.** `nor_from_after_the_second_machine_was_declared_gone`, and the search with `DismissedAreNoWitnesses` off.
