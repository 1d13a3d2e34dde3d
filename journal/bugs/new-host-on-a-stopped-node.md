# New hosts and replicas were placed on nodes that could not take them

**Found by** an outside test of operating.

**How it showed.** The first `spread_map()` took 30 seconds while one of four nodes was stopped. `new_host()` failed while one of three was drained. A dead node's replica was
rebuilt on a node that was nearly full.

**The cause.** Placement knew only the map, which shows a stopped node as absent after 45 seconds, and knew of no shortage of disk. A drained node counted as an outage.

**The fix.** The controller avoids each node that has stopped, has missed a roll call or is reported, and drops the unborn hosts on it. A node that is short of room, or
drained and running, is the last choice. Reading this code also showed that three nodes made hosts of one replica after `remove --gone`. They now make none.

**What it cost.** A spread collection that is made while one of only three nodes is away gets no spare hosts, until `tessel spread`. `new_host()` then waits 30 seconds for the
node, and then says that too few could take a host.

**Open.** A joiner's own host is never unborn, so it cannot be dropped. It avoids a disk that is known to be stuck, but waits for one that has only just hung
(`test_known_issue_a_joiners_host_avoids_a_disk_that_has_just_hung`). Each follower would have to prove a write before every join.

**The tests.** `a_request_for_spare_hosts_does_not_wait_for_a_node_that_is_away`, `new_hosts_avoid_a_node_that_cannot_take_them` and the test after it, and
`a_dead_nodes_replica_is_rebuilt_where_there_is_room`.
