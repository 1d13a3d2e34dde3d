# An emptied second machine is rebuilt from the first one's old disk

**Found by** an outside test of the fixes.

**How it showed.** A cluster grew from two machines to five replicas. Cut off from the rest, the first machine was rolled back in place to when it had two of each host's three replicas.
The second started empty, with its usual `--join`. They served old values, and confirmed writes that were then lost. In one run two replicas diverged.

**The cause.** [The rules for emptied witnesses](emptied-witness-vouches.md) covered a host that is all on one machine. For this layout they only waited for strangers in the emptied node's own `--peers`, and it named none.
The search of recoveries gave a joiner every peer, and took a rolled-back machine beside a lost disk for a fault that no rule could survive.

**The fix.** One restarted machine neither serves nor rebuilds anyone without an operator, if all that answers it from elsewhere is a lost log (`rests_on_one_disk` in `replica/src/rejoin/verdict.rs`).
That replaces the wait for strangers. Three things that looked optional are not:

- The old machine's replicas must wait too. Otherwise they elect a leader, which then counts as having kept running.
- The emptied replica must not join, even if no one has a log. It would stop asking, and so never ask the host's true replicas what it has forgotten.
- A replica that has led counts as current until it restarts. Answers cannot say so in format 0.3, and a machine that had kept running would otherwise have rebuilt no one.

**A gap.** An outside test of this fix began a move to a third machine first. The new replica had no entry yet, and was not lost either, so it passed for a sound answer from elsewhere, and the writes were lost as before.
Such a replica now vouches for nothing in place of a lost voter (`nor_beside_a_replica_that_a_move_has_yet_to_fill`). One that has part of the log still counts, as any disk that was rolled back in place does.

**The cost.** If a host is on two machines, and one restarts before the other's lost disk is rebuilt, the host needs an override. That includes a power cut that destroys a disk, a joiner's host that is made on the running machine
meanwhile, and a refounded host. Hosts on three machines still mend one lost disk by themselves. A host that the directory is still making is exempt, since it has no commit, and no override can name it.
In format 0.3 a follower cannot show that it has kept running, so the restart of one node of the machine is enough for that wait. Release 0.3 mended that by itself, and it is a known issue.
In format 0.3, a joiner's host is not protected by a disk from before its first election, since its followers then look emptied anyway.

**The tests.** In the search, a joiner now names only the first node, growth may go unlisted, and a machine may go back while all the others are lost or away. It finds the loss with `OneDiskRebuildsNoOne` off:
`it_finds_one_that_rebuilds_the_only_other_machine_that_it_knows`. `one_restarted_machine_rebuilds_no_other` is a story in both formats, and
`one_restarted_machine_rebuilds_the_other_only_once_an_operator_accepts_the_risk` has real processes. The reported faults, on machines in network namespaces, gave an old value, a lost write and diverged replicas before the fix.
After it every host waited, and the cluster was healthy with no operator once the network was mended.

**Since 0.5** no cluster has this shape, since [a cluster is on one machine or on at least three](../founding.md). Commit 3eb9b55d has the code and the tests that this page names.
