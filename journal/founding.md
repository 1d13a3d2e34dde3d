# A cluster keeps the machines that it was founded on

## The problem

A replica cannot tell from its own disk whether that disk is old, so after a restart it asks the other replicas that the disk names.
That fails for a disk from when one machine had a majority: all that it names may be as old as itself. Up to 0.4 a cluster could begin
so and then grow, and **witnesses** stood in: the directory's nodes, the permanent nodes and the addresses in `--peers`.

Seven bugs were fixed in that mechanism, each by another case ([1](bugs/old-folder-of-a-whole-machine.md), [2](bugs/first-machine-on-an-old-disk.md),
[3](bugs/old-folder-from-after-remove-gone.md), [4](bugs/only-witness-is-removed.md), [5](bugs/emptied-witness-vouches.md),
[6](bugs/emptied-joiner-follows-an-old-disk.md), [7](bugs/emptied-joiner-leads-an-old-configuration.md)). An outside test of 0.4 then showed three more on real nodes,
each with a stale read and a lost commit. The only witness was down while the cluster grew, or was rolled back too, or the machine's
`--peers` went back with its disk. In the last, the machine is byte for byte a cluster of one machine after a power cut, which must serve.
So no rule about restarts can mend it.

## The options

| option | result |
| --- | --- |
| More witnesses, such as two other machines in `--peers` | It ends two of the three cases. The settings still go back with the disk. |
| A new cluster id when the cluster grows | The old disk is then honestly another cluster. But every handle, doubt and backup has the id, so this is a restore under another name. Not built. |
| **No growth from one machine, and no cluster of two** | Chosen. Every disk that a host has ever had names two other machines, or the cluster has none. |

The rule deleted `witness.rs`, `first_machine.rs`, `rests_on_one_disk`, more than half of `second_machine.rs`, thirteen safety rules and the
planner's cases for shared machines. Commit 3eb9b55d last had them. It costs a backup and a restore to leave one machine, and clusters of two machines,
which stopped when either did.

## What the rule needed

- **The kind is recorded in the map.** The first idea was to read it from the machines' names. But names change at every start, one node at a time, so a
  cluster on one machine would pass for one on two in the middle of a move. Only a map of 0.4 is judged by its names. Finalising records the kind, and nothing
  may before, since a node of 0.4 could still grow the cluster.
- **A move within a machine drops the old voter first.** The planner's orders were already apart, but a move passed through four voters, two of them
  neighbours. If a third machine was lost just then, the leader dropped that one, and the neighbours were a majority. Now the leaver goes as soon as
  its successor has caught up, so the host has two voters for one or two commits. The simulator asserts this of every logged configuration (`VotersKeepApart`).
- **A node that moves beside another waits, and is not refused.** Refusing its start, or the change to the map, was simpler. But two pods that swap
  machines would then each wait for the other to leave. So the map always records the truth, and a replica joins only if the map has it apart.
- **Three and five replicas may still alternate on one machine.** Only growth from one replica has the flaw, since a replica with peers asks them.

## Beside release 0.4

- A node refuses a folder of 0.4 that is of neither kind, so this release never runs such a cluster. The operator spreads it with 0.4.
- A lone replica of 0.4 still asks witnesses. Answers keep the epoch of the saved map, which is all that it needs. They also say that the node
  lacks peers, which keeps a leader of 0.4 from taking a host off the machine.
- An order of 0.4 to grow from one replica is not begun, and the planner calls it off.
- A leader of 0.4 may leave two neighbours as a majority in the middle of a move. So `saving.rs` keeps the few lines by which a commit then waits for
  another machine. They can go with format 0.4.
- A folder from before the growth may have confirmed commits of its own. Release 0.4 discarded those when it heard of the grown cluster. Now its node stops, and answers
  no node that its map lacks until then. A welcome says which kind of cluster it is from, so a worker that knows the grown one hangs up.

## A rule that was deleted by mistake

`LostMajorityAsksAllVisited` went with the wait for a second machine, in whose file it was. But any layout can lose two disks during a move, and the move's
target may then alone have a confirmed write. Its story, ported to three machines, gave a wrong answer without it, so it is back. The search of recoveries
and the seeds that were run had not noticed. [A second reader](loosened-checks.md) of the deleted tests did.

## What is left

A new worker that is pointed at such an old folder is served by it, as by any other cluster at that address. A node of the same machine that knows the grown
cluster may be answered in the moment before the two compare maps. The upgrade therefore says to delete such folders.

## Whether an address is this machine's

Binding to it was the test, but `ip_nonlocal_bind` lets any address be bound. The first replacement connected an unbound datagram socket, and compared
its source with the address. That called a second IPv4 address of one interface foreign, since the kernel prefers the first as the source. So IPv4 binds and then connects, which fails for
a foreign source. IPv6 accepts one, but does prefer the destination, so it keeps the first way.

## Restores keep the hosts

A restore made one host for each node, so three nodes with nine hosts came back with three, and an ordered map could never be spread again.
That mattered more once a restore was the way to leave one machine. Now the old hosts become spare hosts of the new cluster, under their own numbers.
