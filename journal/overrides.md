# An override voids what rested on the lost log

## The problem

An override may take one host back in time while the others keep their state. Release 0.4 mended the results one at a time, and each fix bred
[another](bugs/copy-forgotten-by-its-root.md) [bug](bugs/old-writer-hides-an-orphan.md). Three were left, and the first two showed on five real nodes:

- A write reached only some copies of a copied variable. With no later write, new workers read 1, 2, 1, 2.
- A host lost the record that another host refers to one of its variables. The variable survived the override, and was reclaimed later.
- The order was only in a node's memory, so [a crash could lose it](bugs/override-notice-lost.md).

All three are state that was derived from the lost entries, and outlived them. So the rule is to void all such state, and to mend nothing.
`host/src/overrides.rs` has the invariants. Commit 3eb9b55d last had the search for orphans, the signed stamps and the repeated notices.

## Getting the override into the log

The order goes to a replica that is not the leader, and often never will be.

| option | why not, or why |
| --- | --- |
| Notices ahead of the first acknowledgement, as in 0.4 | The leader's first entry commits before it can log anything. A crash just then loses the order, and the host needs no second one. |
| Saving the order in the node's folder | That node may be the next to lose its disk, and the leader must still be told in time. |
| A flag in votes and acknowledgements | It needs format 0.5, so the notices would stay until finalising. |
| **A gap in the terms** | It was chosen. Raft already carries the term in every vote, and saves it first. It needs no message, and works in format 0.4. |

A first idea was to divide the terms into eras, and to have an override begin the next. But ordinary elections would then cross a boundary now and then, and end the feed's
consumers. So a leader compares its term with a logged one, which it renews every 4,096 terms. The gap of 16,384 is far below the leap of
[lost terms](two-machines.md), which discards replicas. Such a leap counts as a gap too, so [only an override causes one](bugs/leap-taken-for-an-override.md) now. A host that leapt under 0.4 follows one needless override after the upgrade.

A replica that has caught up skips nothing, since its order can lose nothing. In 0.4 such an order still ended the consumers.

## Telling the other hosts

No host may wait for another, since two dead machines stop several hosts at once. The directory may be among them, so the map cannot carry the news. Instead each node
sends the overrides that it knows ahead of any other message on a link. A flood to all members from every node would open a million links among a thousand nodes, so only the
first node does that. An override is named by a random number, since a count can go back with the log.

This is causal, and no stronger. A host that has heard from no informed node serves its old copies. Only waiting could prevent that.

Every host raises its mark, and not only the overridden one. A deferred take lists a referrer at the host that gives up the item, so a lost log can
hold the list for another host's variable. The mark costs one cell however many variables there are, and a collection compares births with it.

## Which copies a host drops

The copies of 0.4 have serials 0 and 1 under a hashed maker. Every session's first two variables look the same, so no host can recognise one.

| option | why not, or why |
| --- | --- |
| A range of stamps that marks a copy | Clients of 0.4 would pass it on by themselves, but a user's counter can hold any number. |
| The root's host names the copies | An overridden host could not void its own copies while that host is down. |
| A logged mark on each copy | The override can lose the mark together with a later write. |
| Readers check the host's mark | It adds a condition to every commit that reads a setting. |
| **Ids from a reserved range** | They were chosen. The id is as durable as the copy, and survives a backup. |

A read is as before: a cached value, and one condition on a stamp. Only the fetch of a root's list now filters it. A write no longer reads a mark.

I first meant to drop a copy at once, and to skip the writes of undecided transactions to it. That is wrong even if the override loses nothing. A write that finds the copy missing can
commit between an undecided reader's read and its commit at another host. So a void copy is closed, and goes when its transactions have been decided.

A dropped copy has no version, and a gateway wakes a park only for a higher one. So the host reports its clock for a copy that is missing. It cannot do so for every
missing variable, since a call may park on one that is yet to be made. That wakes calls though the value may be the same, which the small print of P4 allows.

## Beside release 0.4

A client of 0.5 reads only the copy beside the root, and disposable ones. It makes those only once the upgrade is finalised, since a leader of 0.4 would keep them. So it is right in every
mixture, and is slower until then. It writes all the copies, and clients of 0.4 read and write disposable ones like any other.

To give each host a second copy [had failed before](bugs/copied-read-needs-the-root.md), and to unlist the old one would leave its readers on a copy that no write reaches. So a reader of 0.5 has the host drop it. Clients of
0.4 already cope with a listed copy that is missing. The host remembers the last 1,024 such ids, in order to wake their parked calls after a failover.

Other hosts hear of an override only after finalising. That left one loss among nodes of 0.5: a lost deferred take had listed a referrer for another host's variable. So until then a collection trusts no list,
and asks every host (`ListsWaitForFinalising`). Garbage then stays while any host is down, and a collection in a large cluster sends more messages. To refuse the override until finalising
was no option, since finalising needs every node.

The command does refuse it while a running node has 0.4. We had rejected that, since it forces restarts in the middle of an outage, and a restarted node may need an override of its own. But that costs only time,
and the other choice can delete a variable. `python/tests/mixed_overrides.py` follows the refusal's remedy on five real nodes. The command of 0.4 still gives the order, for a cluster that cannot be upgraded.

What is left:

- A client of 0.4 reads the copies that 0.4 made, and no override drops those. A write by 0.5 levels the listed ones, but no longer looks for one that the root has forgotten.
- A leader of 0.4 is sent the old notice when the order is given, and on each new link. It voids its horizons, but still trusts its lists. The next leader of 0.5 finds the gap.
- A worker whose only enrolment was in the lost entries is unknown until its next call.
- A reader with no runtime of its own, as in Python, replaces the copies inside its call. It waits once for any of their hosts that is down.

### Why no rule closes the rest

Two harms are left, and each has an expected failure. A node of 0.4 that starts after the override deletes a reachable variable, as real nodes showed. A client of 0.4 reads a stale copy.

| rule | why not |
| --- | --- |
| Nodes of 0.5 refuse the order too. | The replicas that wait may all run 0.4, and then no process of 0.5 is asked. |
| An override requires format 0.5, so that no old node can return. | That is a commit in the directory, which may be down, or be overridden next. It would also end going back after every power cut, though a fault of 0.5 may be why the operator is here. |
| Give a client of 0.4 no list that has an old copy. | It keeps its list through a reconnection, and works out a copy's id by itself while the root is away. |
| Refuse its reads of old copies, or its making of new ones. | Their ids look like any session's first two variables, so a host would have to guess. |
| The command finds every root, and has the old copies dropped. | It needs every host, and an override must wait for none. Clients would read stale copies until it had ended. |
| A node that knows of an override serves no client of 0.4. | It is exact once the upgrade is finalised. But any override, even one that loses nothing, would stop every old worker until its program had been ported. So would the upgrade of a cluster that 0.4 had once recovered. |

Both go with format 0.4, in the next release.

## Evidence

A quarter of the seeds of `--kinds` now end with a lost tail (`lab/sim/src/lost_tail.rs`), while up to four more nodes are down. These many seeds failed with one rule switched off:

| rule | failed | of |
| --- | --- | --- |
| `OverridesSkipTerms` | 11 | 200 |
| `OverridesVoidCopies` | 11 | 200 |
| `OverridesArePassedOn` | 2 | 200 |
| `OverridesVoidLists` | 3 | 300 |

The check of reclaiming at first found nothing in 200 seeds, because the name that the override had put back kept the variable. It now clears the overridden host's names.
The stories are in `lab/sim/tests/stories/overrides.rs` and `old_copies.rs`.
