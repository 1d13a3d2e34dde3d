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
That is why a cluster has no spare hosts until something asks for them.

A new replica waits for all the others, so a host placed on a node that had just died would never be
served, and would block every backup. An unborn host is therefore kept out of the map's list of hosts,
and is dropped for another if it loses a node. Waiving the dead node instead was rejected, since an old
disk with an old map would waive it again after the host had data.

The map cannot gain a field, because clients of 0.2 decode it. The new fields travel as further entries of
`heirs`. The alternative was to translate the map for each old client, on three separate paths.

The balancer's threshold is 30% of a core, and not a half, since the old nodes above ran at no more than 52%.
It first also required a quarter above the mean. On real processes it then never acted: a node that led six of
nine hosts was 48 to 55% busy, beside 33 to 44% for the others, since a busier loop works in larger batches.
It now requires a tenth. A joiner that took over one host of nine
and a quarter of the workers was already as busy as the others, so the balancer rightly did nothing.

A host that was made while one of three nodes was absent got a single replica. Now none is made unless it would
have as many replicas, on as many machines, as with every node up.

## How many hosts a spread collection gets

These are test builds on a busy machine, with three nodes on eight cores. Each figure is the nodes' CPU time for
one commit, in µs, and each cell lists alternating runs.

| hosts | one key of a map | two random counters | `dispatch` |
| --- | --- | --- | --- |
| 3 | 23.1, 26.6, 20.9 | 26.7, 32.0, 31.3 | 39.7, 37.9 |
| 6 | 25.5, 24.9, 24.6 | 28.5, 37.1, 32.7 | 42.1, 47.5 |
| 9 | 22.4, 24.2, 21.4 | 36.9, 39.4, 32.4 | 49.3, 48.3 |

So more hosts cost nothing that could be measured while a transaction stays on one. What costs is crossing them.
A random pair shares a host one time in nine, where it did one time in three, and a transfer of `dispatch`
spans five hosts on average, where it could span only three. The aim was that a cluster which never grows pays
under 5%. That holds for one with no such collection, and for single keys. It is missed for random pairs, at 18%.

Three hosts a node were chosen over two. With two, a cluster that triples leaves a third of its nodes idle.
A program that will never grow can still name its hosts.

A transfer took 20 to 26 µs on one host, 29 to 35 over three hosts of one node, and 32 to 34 over three nodes.
Hosts of one node already share each flush and packet, but each logs a prepare, a decision and a release. They cannot
commit in one step, since each has its own Raft group, and one may lose an entry that the other keeps.

An idle replica takes 0.013% of a core and 50 KB. Nodes with 3, 9 and 96 hosts' replicas used 0.98%, 1.05% and 2.2%
of a core, and were woken about 50 times a second in each case. Making six spare hosts took 0.3 s.

## Growing and shrinking under load

`dispatch --grow` ran at 25,000 calls a second on 30 million bins, with all its nodes and workers on eight cores.

| change | until nothing moved | p99 until the workers had followed | p99 of the worst second |
| --- | --- | --- | --- |
| from 3 nodes to 9, twice | 1.5 and 2.5 s | 16 and 20 ms | 22 and 30 ms |
| back, by removing six at once | 1.5 s | 95 ms | 166 ms |
| back, by draining them first | 6.8 s | 48 ms | 124 ms |

A node that is removed under its workers leaves their commits to be recovered, so the benchmark drains first.
Shrinking still has a bad second. The likely cause is that moves off a drained node count as repairs, and all start at once.

With 18 hosts on nine real nodes, a lost zone was replaced within 7 s. The six survivors then led two to four hosts each.
