# A host that had lost one disk asked for a loss to be accepted

**Found by** seeds, and then by a reader of [the check that was loosened for them](../loosened-checks.md).

**How it showed.** A follower was being rebuilt, and a move gave the host a replica on another node that was being rebuilt. Both waited for an operator, while the other two served.

**The cause.** Answers do not say who has a vote, so any two lost logs counted as a quorum.

**The fix.** A leader that keeps its quorum without a replica has every commit, as for a read index. So once such a leader has sent it 60 heartbeats, and still runs, the replica leaves its own log out of the count, and does not leap.
Patience can keep a leader in office for longer than that with no quorum. So one that has heard none for 15 ticks sends no heartbeat to a replica that has acknowledged nothing.

| option | why not |
| --- | --- |
| The planner avoids such nodes. | The controller learns of a lost disk later than it may give an order, and a repair may have no other node. |
| The leader names no learner that is being rebuilt. | A folder is rebuilt only once all its replicas have caught up, so each would wait for the other. |

**The cost.** The two replicas rejoin 3 seconds late.

**If both then restart,** no leader is left. They had caught up in this host but not in their others, so the host waited. Seed 258 of `--machines --reshape` met that once other changes had rerolled it,
and so did seed 600594 of `--machines --pairs --twins`. Since format 0.5 a folder records each host in which it has caught up (`HostsAreRebuiltOneByOne`, `nor_if_both_then_restart`).

- That had been put off for want of a new file and a proof. The records fit among the fenced hosts. And on a node with only one host, the folder's flag already meant just this, even for a disk that goes back.
- A folder that is copied or damaged loses its records (`but_it_does_if_both_then_start_on_copies_again`).
- Counting lost logs on one machine as one was rejected. It would trust the map to say where they were when they voted.

**What is open.** The host still waits if it loses its leader before either node has caught up in it, or before the upgrade to 0.5 is finalised.

**The test.** `a_host_that_has_lost_one_disk_needs_no_operator_to_move_to_another_that_is_being_rebuilt`. The simulator's operator no longer accepts a loss for a host because it is moving.

## A pair before finalising

In format 0.3 only a leader can show that it has kept running, and a pair that loses a disk has none. A poll for votes would show it, if the partner ran this release.
But one that runs 0.3 polls on a retired folder too, and nothing says which it is. So the host asks, and `known_issue_nor_does_it_before_finalising` is an expected failure.

**Since 0.5** no node or client runs in format 0.3, so the cases that needed it are gone. Commit 3eb9b55d last had their tests.
