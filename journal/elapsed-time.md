# Delays and leases in elapsed time

## The problem

In release 0.2 a delay was a reading of the leader's wall clock plus a length. Two programs on three real nodes showed what that costs.

- A lease of 60 s ended at once when the leader's clock was set two minutes ahead, and also when the next leader's clock was.
- Twenty workers renewed leases of 3 s twice a second. After 4 s with the whole cluster down, all twenty had lost their jobs.

Three patches had grown around the wall clock: a tolerance of a second, a hold-back by the monotonic clock, and a restart of delays
that seemed to begin in the future. [Their own file](bugs/timers-a-little-early.md) argued that no rule could do better, since a step looks
like a suspension, and a fast clock like an outage. That was the wrong guess. It holds for one reading of one wall clock. The boot clock tells a
step from a suspension, and a replica can compare its wall clock with its own earlier reading, so a steady error cancels.

## The rule

A host has two clocks of its own, and a delay or lease is a deadline on one of them. Neither runs faster than time passes.

| option | why not, or why |
| --- | --- |
| Log each timer's remaining time, as etcd's lease checkpoints do | The log's traffic would grow with the number of timers. One reading serves them all. |
| One clock, which stops without a leader | It is right for leases. A reminder for tomorrow would be late by every outage. |
| One clock, which counts outages | It is right for delays. Every outage would still cost every lease. |
| **Two clocks** | The worker says which it wants. `claim` and `extend` ask for a lease, and everything else for a delay. |

A leader that is paused, or whose disk is stuck, is still the leader, but no renewal can get through. So the clock for leases also stops
once no reading has become durable for 750 ms. A step of the boot clock that ends after that limit is not counted at all.

A reading is logged every 250 ms while a lease is armed, every 10 s while only delays are, and never otherwise. With those gaps alone, leaders that
each lived for 50 ms would never move a lease. So a term's gaps start at 10 ms and double, and at least half of each term is counted.

## Counting an outage

| option | why not, or why |
| --- | --- |
| The new leader's wall clock, less the old leader's in the last reading | It compares two machines, which is the bug. |
| Each voter's time since it last logged an entry | A leader that logs only its first entry and dies would erase a day's outage. A voter that was long away would restrain no one. |
| The leader logs every replica's wall clock in each reading | It needs a round trip to bound each, and a host's first timer would have none. |
| Add the outage once the followers have answered a question | A delay that started meanwhile would be early by the whole outage. |
| **Each replica counts on from the leader's last word, and sends its estimate with its vote** | The leader has a majority's estimates before it serves, for no extra round trip. |

A replica that stays up counts by its boot clock, so an ordinary failover uses no wall clock at all. One that restarts counts by its own wall
clock, from a record in its log. It writes that record again when it sees its wall clock set, so only a step while it is stopped can mislead it.

**What is promised for a delay.** It is early only if a majority of its host's replicas were stopped, and each had its wall clock set forward meanwhile,
or within a flush before. It is then early by at most the least of those steps. No design can do better and still count outages: such replicas see just what
they would see after a longer outage. With too few estimates the outage is not counted, and the delay is late by that and by up to 10 s more.

Both promises rest on `CLOCK_BOOTTIME` not running fast. The simulator's and `tessel torture`'s leaps move only the monotonic and wall clocks.
Taking the lesser of the boot clock and the wall clock was considered. A fault in the hardware's counter moves both, so it would gain nothing.

## The cell

Clients of 0.2 take any tag but 0 or 1 for a timer that is not armed, and a longer header for part of the item. A separate mutation for each deadline
would have cost every claim a second pass over the index. But those clients ignore the second number after tag 0, and hosts overwrite the one after tag 1.
So a worker marks a lease in the one, and the host keeps the deadline in the other. The cell has the same 17 bytes, the index is still derived from the cells, and a claim
logs what it logged before. A client of 0.2 cannot mark a lease, so it gets a delay.

A timer that is on neither clock is started by an ordinary firing, which only rewrites its cell. That one path serves a restore and an upgrade.
A backup holds what was left of each span. Its age is not counted, since only two clusters' wall clocks could tell it. A timer of 0.2 is read by the wall clock once,
when the upgrade is finalised, and has at most its whole length left.

A dump has the time left too, in fields that release 0.2 refuses. `tessel dump --dates` is for going back.

## What failed on the way

- The first version logged readings while any delay was armed. A timer that waited for room then kept its host logging for ever, which an older story caught.
  A host now logs only while some deadline is after its last reading.
- With twins, 28 seeds in 500 failed, nearly all of those examined with an early timer. The simulator had moved the boot clock under a running process.
- One seed set a lone node's wall clock a year ahead between its start and its first turn. The checker had counted the node as running by then, though it had read no clock.

## What it costs

No throughput was measured. Both programs above now pass, and no lease is lost in the outage.

- A host with a lease armed logs four readings of about 12 bytes a second. They share entries with commits if there are any.
- A host with a delay armed sends each follower one small message a second.
- A node reads one more clock in each turn.
- A failover makes a lease late by its own length and up to 250 ms more, plus the time that a reading takes to commit.
- Until an upgrade is finalised, a leader keeps the end of each delay and lease in memory.

## Before an upgrade is finalised

No reading can be logged then, and a cell holds only a length and a reading of its starter's wall clock. The first version went by the plain
wall clock meanwhile, so a step of 3 s cut 3 s off a lease. Release 0.2 had withstood a step of one second, and an upgrade made users worse off.

| option | why not, or why |
| --- | --- |
| Every leader waits for the whole length of each span that it inherits | It is never early. But an upgrade moves every lead, so a reminder that is due in a minute could wait another month. |
| A wall clock that is read at the takeover, and counted on from there | A clock that was wrong just then would be written into cells for the whole term, and mislead every later leader. |
| Each follower times the spans that it sees start | It helps only until that follower restarts, and an upgrade restarts them all. |
| **A leader times its own spans by its boot clock, and reads its wall clock only for those that it inherits** | No step under a running leader ends a span early, where 0.2 withstood a second. Failovers are as in 0.2. |

A leader that takes over with its clock over a second ahead can still end a span early. If it has just restarted, it has the cell and its own
wall clock, and sees exactly what it would see after a longer outage. Only the first option avoids that, and it gives up every bound on lateness but the span's length.
