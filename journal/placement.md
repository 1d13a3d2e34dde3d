# Planning, replacing dead nodes, and moving hosts

## The planner's cost

The planner searched all nodes for every follower, on the directory leader's event loop, whose elections
start at 300 ms. It now keeps each zone's nodes in order of load, and stops at the first that shares as
little as any could. These are single plans among 1,000 nodes in three zones, in a test build on a busy machine.

| | before | after |
| --- | ---: | ---: |
| 100 nodes have joined | 307 ms | 4.7 ms |
| a zone is lost | 248 ms | 5.3 ms |
| two thirds are leaving | 75 ms | 4.3 ms |
| nothing to do | 2.4 to 2.8 ms | 3.0 to 6.4 ms |

A lost zone's leads all went to one other zone, since each went to its host's first follower. The planner
now chooses the survivor whose node, and then whose zone, leads least. Until it acts, elections still decide.

## Replacing a dead node

A restarted replica waits for all the others. Among nine nodes, a restart 20 seconds after a neighbour's
death left two hosts unserved, because a replacement took 45 to 78 seconds.

A quicker roll call alone was rejected by argument. It would replace a node that only the controller
cannot reach, and the last nodes to come back after a power cut. So the roll is hurried only while a leader
reports a silent follower. It still takes 15 missed calls, within which a controller on the small side of
a partition finds that out. The price is that a pause of six seconds now starts a copy. That is called
off if the node returns before it ends.

A leader's report was wrongly thought to be enough. In one story the leader was also the controller, and had
one broken link. It replaced a healthy follower and then died, which stopped a host that would have
survived. So any replica of the directory that can reach the node now refutes the report.

Restarts are counted by every node, and not by the controller. A crashing node may be the directory's
home, and would reset the controller's count each time that it took the lead back.

A node takes in one large chunk of a snapshot every 2 ms, where it took up to eight in one turn. That caps
copying at about 128 MB a second for each node. Its effect on the tail has not been measured.

## More hosts than nodes

When six nodes became nine, the new ones stayed at 1% of a core. Splitting a host blindly relieved nothing:
a transfer cost its node 11.5 µs on one host, and 11.4 on two when half of the pairs crossed them. So whole
hosts move. Four hosts a node cost about a quarter more CPU a commit than one, and eight about 40% more.
That is why a cluster has no spare hosts unless it is founded with them.

A new replica waits for all the others, so a host placed on a node that had just died would never be
served, and would block every backup. An unborn host is therefore kept out of the map's list of hosts,
and is dropped for another if it loses a node. Waiving the dead node instead was rejected, since an old
disk with an old map would waive it again after the host had data.

The map cannot gain a field, because clients of 0.2 decode it. The new fields travel as further entries of
`heirs`. The alternative was to translate the map for each old client, on three separate paths.

The balancer's threshold is 30% of a core, and not a half, since the old nodes above ran at no more than 52%.
Its thresholds have been tried only in the simulator.
