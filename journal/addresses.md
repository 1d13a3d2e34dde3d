# Changing a node's address

`tessel node` refused to start at any address but the one in its folder, so a machine that was
renumbered had to be replaced, and a cluster that was renumbered had to be restored from a backup. A
program that called `open` could move, by committing its new address to the directory. That cannot
work when the directory's own replicas have moved, and nothing stopped a copy of a folder from running
beside its original.

## The options

These were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| an operator's command that edits the map, as in etcd | It needs a majority of the directory, which a renumbered cluster lacks. An offline tool would be a second mechanism. |
| the node commits its address, and takes no part until then | The same. With one node dead, the mover is itself part of that majority. |
| a table of addresses beside the map, in the driver | It needs a file and a gossip of its own, and workers and commands would not see it. |
| **the node's own claim, merged into every copy of the map** | chosen |

A **claim** is a generation and an address. Each node keeps the greatest that it has seen of each
member, whatever the epochs of the maps that carried them. So a claim is saved, spread and shown by
the code that already does so for maps. The placement controller then commits it, which only lets
the nodes go back to comparing epochs.

## Two processes, one node

A fixed address had been a lock: two copies of a folder could not both listen there. Without it they
could each vote in one term. Two things replace it (`tessel-node/src/relocation.rs`).

1. Before it moves, a node calls its last address, and refuses to start if it answers there.
2. Claims are totally ordered. A peer saves a greater claim before it links to that address, hangs up
   on the old one, and refuses it from then on. A restarted replica waits for its peers' answers, so
   each of them has shut the original out before the copy votes. To the replicas that is a crash
   followed by a start from an old disk, which they already survive.

A node that is refused exits without saving the greater claim. If it saved that, a supervisor's
restart would look like a move back, and the two copies would take the node from each other for ever.

The second does nothing for a host that has one replica, because that replica needs no peer. Nor does
either stop two processes that advertise the same address, as was always so.

## What we got wrong at first

- Any address that differed from the folder's was taken as a move. An existing test starts another
  cluster's folder at a node's address, and expects a refusal. It is right: new workers would write to
  the wrong cluster. So a node moves by itself only if it has `--peers`, which can show that mistake,
  and otherwise needs `--new-address`.
- A worker learnt other nodes' addresses only when it connected. If every node moved in turn, the last
  node's workers knew no live address. A node now tells its workers when one of those addresses changes.
- Two members can have one address in the map, while nodes take each other's. An empty folder at that
  address is then recognised as neither.

## Evidence

`tessel-cli/tests/processes/addresses.rs` moves real nodes under a load that is audited: each in turn,
seven at once, one while another is dead, and a copy whose original is paused. In single runs on one
busy machine, 40 nodes that had all moved were healthy 0.6 to 1.1 s after they started, though each was
given only the next node of a random ring as its peer. Only a peer that all nodes share is certain to be
enough. The simulator and `tessel torture` do not change addresses.
