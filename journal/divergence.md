# Replicas that differ

## The problem

A cluster was restored from a backup. One node then came back with its folder from just before the restore, and
with `--join`. It founded its host again, empty, and led it: 7 of 30 accounts were gone, and `status` said
healthy. Three things had to be wrong at once.

1. **One value had two meanings.** The map listed a restored member under the complement of its folder's token,
   to say "never found this". Joining used the same complement to say "found this".
2. **Two different logs began at (1, 1).** Raft assumes that logs which share a point share everything before it.
   So the leader sent the empty replica only the entries after that point, and never a snapshot.
3. **Nothing compared the replicas.**

## Founding

A restore now lists its members under newly drawn tokens, and says that it is a restore in a message of its own.
Maps that earlier builds restored still hold complements, so a founding member is never taken for an applicant.
The rules had been in two crates, out of the simulator's reach. They are now one pure module, `placement/enrolment.rs`.

Writing them down as a table showed a second way in. A node that *joined* a restored cluster, and came back with
its first folder and `--peers`, matched its token and founded every replica that it had since been given. Only a
founding member may now do that.

A restored log begins at (1, 2), as if the backup were the entry after the founding one. An empty replica at (1, 1) is then
a true prefix of it: it cannot be elected, and it is refilled like any replica that is behind. Either fix alone stops
the loss when a host has three replicas. With one replica, only the first does.

The other option was a random identity for each log, carried in every append. That changes two formats and needs a rule for
which identity wins, where the order of points already is one.

## The consistency check

| | how | on a difference |
| --- | --- | --- |
| [CockroachDB](https://github.com/cockroachdb/cockroach/pull/4317) | A command in the Raft log makes each replica hash a snapshot in the background. | The minority saves a checkpoint, and its node exits. With no majority, [an arbitrary one](https://github.com/cockroachdb/cockroach/issues/173894) does. |
| [etcd](https://etcd.io/docs/v3.5/op-guide/data_corruption/) | Members compare hashes at start-up, and the leader compares them at a revision, as often as each minute. | A member that is starting exits. Later, the leader raises an alarm. An operator replaces the member. |

Tessel hashes a clone, as CockroachDB does, and checks after each start and every minute, as etcd does.

- **A running hash, updated by each mutation,** would compare at any moment. But every write on every replica would hash
  the old cell and the new one, and the hash would describe what should be in memory, not what is. It was not built.
- **The request is a message, not an entry.** The leader names the end of its log, which no follower can have
  applied past. So the disk's format is unchanged, and a restart replays no old checks. A follower that gets the request late says so, and is checked again.
- **The snapshot thread does the hashing.** The event loop only clones, which it already does for each trace.

| state (development build, load average 100 on 32 cores) | clone, on the event loop | hash, on the other thread |
| --- | --- | --- |
| an array of 30 million counters, all written | 5 µs | 1.3 s |
| a million lone variables | 5 µs | 0.14 s |

A replica rests 300 times as long as it hashed, so a large host is checked less often than each minute, and a node's three replicas cost at most 1% of a core.
After a restart it rests 10 times as long.

## What a divergent replica does

| option | why not |
| --- | --- |
| Report it, and go on serving | The answers may be wrong. |
| Exit | The node's other replicas are sound, and its workers lose their gateway. The host could then survive no further failure. |
| Refill it from the majority | It may hold the only right data. Two old folders make a wrong majority, and so does a wrong leader that has refilled a blank replica. |
| Never stand for election | It may be the only live replica with the last entry, and the host would stay down. |
| **Keep logging and voting, serve nothing, and hand the lead over** | Chosen. |

The first version still let a divergent replica that fell behind be sent a snapshot, which overwrote it. Now it is refilled only once it
answers that it is blank.

When two replicas differ and the third is away, both stop serving, and the third decides when it returns. A fault may cost time, but not a right answer.

What remains: a difference is served until the next check finds it. The verdict is kept in the replicas' memory, so after
all of them restart, a divergent home can serve for as long as the first check takes. To make each new leader wait for a
check would break the one second that a failover may take. A host with one replica has nothing to compare with.

## An override can lower the term

This was suspected from reading, and a story confirmed it. One of the directory's replicas slept through ten elections, a second came back
with an old disk, and the third was overridden. The directory's term fell, and traces began with lower numbers than the other hosts had
logged. A node that has begun a later trace refuses such a one, so nothing is reclaimed. One that has restarted would obey it,
though its hosts compare births and commits with the higher number, and so could free what is in use.

Each node now answers the muster with the highest number that it knows. If that is not below the new trace's, the directory's leader steps down into
that number's term, as Raft does on seeing any later term. Letting the conductor skip ahead instead would have let two conductors choose the same number.
A node that misses the muster cannot report its number, but neither is it traced, and it reports it when it is back.

## Restores under faults

`tessel-sim --restore` takes backups amid a seed's faults, and judges each against the history. It restores the last, brings back an old
folder, and runs the same load on the same variables under every checker. It keeps the same hosts, so rewriting handles is
left to real processes. `tessel torture` takes a backup every 3 seconds, and ends by restoring the last.

Seed 4961 failed because of the simulator itself. Its fallback backup, which gets one try, met a leader that was handing back, and was rightly
refused. That try now waits until every home leads.
