# A mounted snapshot of a lone node's disk passed for the disk itself

**How it showed.** It was found by reading. A snapshot of a running node's file system, mounted on the same machine and started at another address,
would have served [a host's only replica](copy-of-an-only-replica.md) beside its original.

**The cause.** A node took the last process for dead if it held a lock on a file with the same inode and time of birth, in the same boot. A snapshot has both.

**The fix.** The file must also be on the same device, unless the node is at the same address (`tessel-node/src/succession.rs`).

**The cost.** The file `running` has one more field. A crashed node whose disk is attached again as another device, and which also has a new address, needs
another proof that it is dead, or the operator's word.

**The test.** `a_mounted_snapshot_of_a_running_nodes_disk_is_a_copy` in the same file. It changes the recorded device, and mounts no real snapshot.
