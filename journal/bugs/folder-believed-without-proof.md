# A clone, a reboot and a move were each believed on too little evidence

**How it showed.** Three known issues could lose a commit. Each had an expected failure, and none had been seen in a run.

1. A clone of a disk that first started with its peers down claimed no more than its original did at a later boot. The original could then evict it.
2. Where inode numbers change at each mount, an old machine's boot passed for a copy, and a copy may evict a replacement.
3. Nodes that moved together kept their old machine's name. A node that followed them seemed to be on a second machine.

**The cause.** In each, a start gained a privilege from the *absence* of evidence: no peer objected, the inode was not the same, no member had the new name.

**The fix.** Each privilege now needs evidence for it.

1. A moved disk's claim is tentative, and its replicas join no one. Once peers have accepted it, it is confirmed by a stride that no number of
   unheard boots makes up in practice (4,000). So the folder that has taken part is the one that ranks higher (`node/lineage.rs`).
2. A folder is a copy only if its lock was born at another time. A folder that is proven neither in place nor copied counts as moved.
3. A node always takes the name of its machine. Members with its old name take the new one too, if they are reached at the same host.

| option | why not |
| --- | --- |
| claims that name their parent, with peers refusing a second child | Gossip needs one order of claims. Two peers that each met another child first would refuse each other's for ever. |
| a moved disk waits to claim until it hears a peer | When every node has moved, none serves a map until it has claimed. |
| the earlier of two sibling claims wins, by the clock | The original may boot, unheard, before the clone is made. |
| confirm just after joining, with no gate | A crash in between leaves a folder that has commits and no rank. |
| treat every copy as a moved disk | It deletes a case, but a backup that is restored twice would need an operator, and an old disk must catch up by itself. |
| rename all the old neighbours, wherever they are | One that stayed behind renames them back at its next start. |
| tell a renamed machine from another by its boot | The evidence is gone if the node restarts before the directory has recorded the name. |

**A wrong guess.** The confirmed claim was to be saved in the map. But the driver gives each map to the network as the save begins, so a crash could
leave the peers with a higher claim than the folder's own. It is saved with the runs, which no one sees until they are on the disk.

**The cost.** A start on a moved disk takes one more save and one more round of questions. On a file system without times of birth, a copy from before
the node's last move is refused until `superseded` is deleted.

**What no rule can do.** If a clone and its original are each accepted by replicas that have heard nothing of the other, both have taken part, and one must lose.

**The tests.** `clones_that_started_unheard_are_not_evicted_by_their_originals` in `lab/sim/tests/replacements.rs` loses a write without
`MovedDisksConfirmClaims`. The other two are unit tests in `provenance.rs` and `whereabouts.rs`. No such file system was mounted.
