# Smaller open bugs

These bugs are open, but are rare or do no harm, so [the manual](../../docs/known-issues.md) leaves them out. Each has a test that is
expected to fail, and that shows at least one of its cases, unless it says that it has none.

These bugs of the manual have no such test:

- A replica discards a sound log after an override. One seed showed it, and later changes rerolled that seed.
- An ordered map's rate falls on very busy pages, and one starved machine slows all calls. Those are matters of speed, which only benchmarks show.
- Wakeups are late on starved machines, and among a hundred nodes or more. Those were seen only on real machines under load, where a test could not fail every time.

## Full disks and memory

- At `Full`, jobs that are never finished can add a few megabytes a day, and each failover allows a little more growth.
- A full node does not [pack](scattered-deletions-free-no-memory.md) the records of work queues, and does not bound a large answer
  [while its read waits for another host](answers-pass-the-memory-limit.md). No test shows the second.

## Values

- A call that waits on a text prefix of times may rerun for a record whose time is in that span in UTC, but is
  [spelled in another zone](text-taken-for-a-time.md).

## Work queues

- A job that release 0.2 leased for its last try counts as delayed, since it is stored exactly as a delayed dead letter is.

## Backups, the feed and commands

- A continuous backup reads its certificates only as it starts, so restart it when they change.
- An opening of a feed that is cut short may leave its consumer, which `drop_feed` removes.

## Security and hostile callers

- A program on a node's own machine that keeps over ten thousand TLS handshakes unfinished at the HTTP port
  can make the node's health checks time out. Stop that program.

## Calls that wait too long

- Among over 16 nodes, the leader of an idle host that can send but not hear [keeps it for about 2 s](../tempo.md#what-it-costs).
- Among over twelve nodes, a light worker [only alternates with one that floods a single host](rate-stays-low-at-a-hot-bin.md), where it should go first.
- A call with a short limit can time out if it goes on from a `deduct` that cannot succeed, to read or store a handle at a host that is down. Use `take` there.
- A commit of megabytes never ends while its link breaks more often than the commit takes to cross
  it, since it starts again each time. A link that stands still for a third of a second may count as broken.
  Split the commit, or mend the link.
- `resolve` of a dead worker's commit that its hosts may have forgotten waits while any host is down, even
  one that took no part in it. Give it a timeout, or raise `--keep-outcomes`.
- On starved nodes, a call that only reads can wait for seconds, as a snapshot does, if its rerun is held up before its first read. No test shows this.
- A call that waits for a missing key of a map may rerun once with no change, if it is held up for
  half a minute as it parks, and the map's host purges over 30,000 removed keys meanwhile. The rerun does
  no harm, and [no host with bounded memory could avoid it](../second-look.md#a-missing-key).

## Wakeups

- A call that retried after passing over a reserved item can stay parked if the reserver gives up. That happens only
  past a take's first 1,024 items. Give such calls a timeout.
- After an `expire`, [a restart can rerun a call](restart-forgets-renewals.md) that is parked on the entry. The rerun does no harm.
- `expire` can [rerun a call that has read only the entry's value](expiry-woke-its-readers.md) in the first half
  second of a deferred take. The rerun does no harm.
- A delay does not count an outage after which [only one replica has its disk](lost-disk-stopped-a-delay.md).
- `tessel spread` reruns each call that is parked on the collection once. The rerun does no harm.
- Each spread puts off the expiries that are about to happen, so spreads of one map with no pause between them keep its
  entries until they stop.
- A transaction that pops an item and puts the same back wakes the calls that are parked there, if over 1,024
  items are behind it and all are the same. The rerun does no harm.
- A program that is itself a node cannot move to another. In a cluster of over ten nodes, if that
  node loses all its links but a few, its wakeups can take seconds while it looks for those few.
- If a host's machines lose power, and `tessel override` brings it back from old disks within a
  second, a wakeup can take up to 2 s.
- On a path that loses large packets, as with a wrong MTU, a worker on another machine than its node
  cannot send or receive large messages, and may fail to connect with TLS. Between nodes, a wakeup
  that crosses two such links can take over a second. Correct the MTU.
- If a host's leaders are paused one after another, under 2 s apart, each with a commit of over
  512 KiB on its way, the fourth and later failovers can take seconds, and wakeups are that late. It
  ends 30 s after the last such pause. Leave a few seconds between pauses of a host's machines.
- A call parks only once the requests that are already on their way to its node have arrived. On a slow link, a commit of megabytes
  can so make its wakeup seconds late. Make such commits on a connection of their own.
- A node that was cut off from hundreds of peers dials each less often. Among 1,000 nodes, if only a few
  of them come back, or they come back in two stages, a link can take 6 s to follow, and so can its workers'
  wakeups. Give workers the addresses of several nodes.
- Where nodes are starved of CPU and snapshots are frequent, one can wait many seconds to open, and after a fault over 2 s.
  Each pause of commits is followed by a rest 128 times as long. `tessel spread` takes a snapshot while the
  collection's writers wait, so run it when other snapshots are few.
- So can a call that only reads, if its rerun is held up for 50 ms before its first read. It took 4 to 10 s on slowed nodes, and 1.4 s at most otherwise. Its cut names no host, and so
  counts as a snapshot (`worker/src/call/slow.rs`). To plan no cut would stop every later attempt too, so it should probably name its home host.

## Reclaiming

- An armed timer keeps its bag or queue, and all that is in it, until it is due, even if nothing else can reach them.
  Cancel the timer.
- If a host changes its leader while a snapshot is open, garbage that was made before the old leader's last snapshot
  [stays until the open one ends](snapshot-and-a-new-leader-keep-garbage.md). So can later garbage, on a host that is always busy storing other hosts' handles.
- A worker that is paused or cut off while its node crashes keeps older garbage on disk, even what it
  never held. So it can after a clean stop, if other nodes are down too or the node has thousands of
  workers. After `tessel override` it can keep later garbage too. Resume it or end it.
- A worker that uses handles on more than eight hosts has two hosts as its sponsors. While neither
  has a majority, garbage stays on disk at every host that their workers have used. Bring one of them back.
