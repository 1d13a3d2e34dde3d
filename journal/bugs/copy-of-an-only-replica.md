# A copy of a host's only replica served beside its original

**How it showed.** In a cluster of one or two nodes, a paused node's folder was copied and started, at a new address or under the same one. When
the original woke, both served the host, and each lost the other's writes.

**The cause.** A host's only replica needs no peer to commit, so no peer can refuse it.

**The fix.** A running node describes itself in the file `running`, and removes the file when it stops. A folder that has a host's only replica, and that
file, starts only if the process in it is shown to be dead (`tessel-node/src/succession.rs`). Holding the very lock that it held shows that, and so do the
proofs that serve for workers. Otherwise the error asks the operator to make sure, and to delete the file.

**What no check on the folder can do.** A clone of a whole disk, on another machine under the same address, looks exactly like a reboot. A copy made while the
node was stopped is an old disk once the original has run again. With one replica, the promise needs the disk to survive, and these are outside it.

**The cost.** One more small file is flushed at each start. Moving the files of a crashed node that has a host's only replica takes one more step.

**The test.** `a_copy_of_a_hosts_only_replica_starts_only_once_the_original_is_dead` in `tessel-cli/tests/processes/twins.rs`.
