# Four failures of seeded runs

Two were in the product and two in the checks. None was a wrong answer. The seeds are those of `0da02b86`, except for the third case,
whose seeds are those of `b4f2e440`.

**Garbage outlasted a snapshot by two leases** (`--snapshots`, seed 2846). An image outlives its last reader by a lease, and its node renewed
the cover until then, so the cover lasted another lease. A node now stops renewing a cover that outlasts its image. The cost is that a reader
which returns at the very end of its lease may be told that its snapshot is lost, if it reads a handle before the next renewal. Only that seed
showed the fault, and no story has been written for it.

**A run outbid a rival in the turn in which it had given way** (`--pairs --twins`, 1302, and `--reshape --twins`, 3650). Two peers gave
different ages for a dead run. The process stopped, as [it now must](original-outbids-its-replacement.md), but it raised its generation first.
It no longer does.

**The search for an order put a reader before a rotation** (`--timers --deferred`, 173 and 942). A pop and a push that leave a queue as it was
change no version, so a later reader can have an earlier timestamp. The search now orders a rotation only among the queue's writers. Every
order that it finds is still replayed and held to real time.

**The feed's check wanted a plain item where a backup had a record** (`--feed --deferred --timers --kinds`, 593). The replay has always
allowed for that, and gave the right state. The check now finds the item in either form.

[Fresh seeds](fresh-seeds.md) then found more.
