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
| A folder records the hosts in which it has caught up. | It would close what is open, but needs a new file, and a proof for a disk that goes back. |

**The cost.** The two replicas rejoin 3 seconds late.

**What is open.** If both nodes have votes, and restart before they have caught up in their other hosts, no leader is left, and the host waits. That is `known_issue_nor_if_both_then_restart`.

**The test.** `a_host_that_has_lost_one_disk_needs_no_operator_to_move_to_another_that_is_being_rebuilt`. The simulator's operator no longer accepts a loss for a host because it is moving.

## A pair before finalising

In format 0.3 only a leader can show that it has kept running, and a pair that loses a disk has none. A poll for votes would show it, if the partner ran this release.
But one that runs 0.3 polls on a retired folder too, and nothing says which it is. So the host asks, and `known_issue_nor_does_it_before_finalising` is an expected failure.

**Since 0.5** no node or client runs in format 0.3, so the cases that needed it are gone. Commit 3eb9b55d last had their tests.
