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

Restarts are counted by every node, and not by the controller. A crashing node may be the directory's
home, and would reset the controller's count each time that it took the lead back.

A node takes in one large chunk of a snapshot every 2 ms, where it took up to eight in one turn. That caps
copying at about 128 MB a second for each node. Its effect on the tail has not been measured.
