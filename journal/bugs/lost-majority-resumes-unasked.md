# A host resumed by itself after losing most of its folders

**Who found it.** The simulator found it on two machines, and an outside test of disks on three.

**How it showed.** Two of three nodes came back on empty folders. The host called itself healthy, without the commits that the third lacked. Where the two shared a machine,
it also lost commits if the survivor was on a retired folder, or had missed a join.

**The cause.** A blank answer counted as an answer.

**The fix.** A folder that is empty, damaged or a copy records that it is rebuilding, and its answers say so. If such replicas may have been a quorum, they wait until an operator
accepts the loss (`replica/src/rejoin/verdict.rs`). They then leap their terms, in a new or growing host too. The rule holds until a replica has caught up, and not only until it has joined.

**An earlier attempt.** `7a7181b1` went by whether a blank replica had predecessors. That missed damaged folders, which have none, and old copies, which are not blank.
An outside test of the fix then found that a copy of only `store` passed for the node's own folder. A folder that has run, and has no record of where, now counts as a copy.

**The cost.** One command after such a loss, and after most of a host's nodes are moved at once by copying their folders. Until an upgrade from 0.3 is finalised, an answer cannot say that it is
from a copy, so only empty and damaged folders are caught.

**The tests.** `processes/lost_folders.rs` has two empty, two damaged and two copied folders. `a_recovery_does_not_begin_from_a_retired_folder` replaces an expected failure that
deleted every copy of the value that it asked for. It now keeps the latest folder, and reads the value from it.
