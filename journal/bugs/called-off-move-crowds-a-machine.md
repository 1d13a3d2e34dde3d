# Calling off a move put two replicas on one machine

**How it showed.** It was found by giving the planner random orders while moves were unfinished. Node 1 was drained, and node 4, on the same machine, was to
take over its replicas. Node 3 became absent, and node 1 was undrained. Its hosts were then ordered to nodes 1, 2 and 4, so one machine had a majority of
each, although the cluster had three. This was already so for a node's own host, and
[calling off the directory's move](undrain-leaves-the-directory-moving.md) extended it to the directory.

**The cause.** The planner put the returning node first, and kept every active node of the last order. It dropped the stand-in only if that made four
replicas, or if another machine had an active node to spare.

**The fix.** When a move is called off, a node that was only to take over, and shares the returning node's machine, is treated like a node that is out of
service (`mend` in `placement/plan.rs`).

**The cost.** The host keeps its absent replica, and runs on two until that returns or another machine joins. It does the same in any other outage.

**The test.** `a_move_that_is_called_off_leaves_no_second_replica_on_the_machine` in `placement/tests.rs`.
