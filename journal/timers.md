# Timers, leases, and maps that free what is removed

## The problem

A job that was taken from a bag died with its worker, so real work could not happen outside a transaction. The README's own
example stopped a whole dock: a job whose bin was short retried, stayed the oldest in its bag, and was the one that every worker got.
Both need something to happen later without any worker, and `Delay` lives only in one process.

## A timer is a variable

| option | why not, or why |
| --- | --- |
| A due time on each item of a bag | Cancelling needs a key that the caller knows, and an item's index is chosen at the commit. Every read of a bag would have to skip items, and its length would change with no commit. |
| A timer service of workers, on a map | Someone must run it, and it has the same problem: its own claims die with it. |
| **A one-cell variable that the leader fires by an ordinary commit** | Arming and cancelling are writes, so `or_else`, `retry`, intents, parking, snapshots and backups needed no new case. A race between firing and cancelling is a conflict like any other. |

Only the last was built. A timer is on its target's host, so a firing is one log entry with no vote, and needs no outcome record.
The index by due time is derived from the cells, so it follows rollbacks and restores by itself.

A firing waits in the scheduler rather than being retried on a timer. Each target has one backlog, so 5,000 timers at a full bag cost
one waiter. A firing that waits at its own cell, behind an undecided finish, holds up no other.

On a machine with a load average over 100, three nodes armed 500,000 timers in 4.1 s, and fired them all in 3.9 s when they came due together.
Meanwhile another transaction on that host went from a median of 0.4 ms to 5 ms, and from a p99 of 5 ms to 20 ms.

## Whose clock

This section describes release 0.2. [Elapsed time](elapsed-time.md) has replaced its choice.

A worker's clock would make a lease as wrong as that clock is, so the host starts a delay when it applies the write. The first version
stored only the resulting time. But `tessel torture` moves wall clocks by up to a year, and a lease of one second that began under
such a leader would have lasted a year under the next. That loses no item in theory, and loses it in practice.

| option | why not, or why |
| --- | --- |
| Count the time for which the host has been led, as exports do | It stands still while the cluster is down, so a reminder for tomorrow comes late by every outage. |
| A host clock that never goes back | One jump ahead would stay for good, and every timer with a fixed time would fire at once. |
| **Store the delay and its start, and start it again if that is in the future** | No timer is then much further off than its delay. It costs a new leader one pass over the index, in slices. |

A jump ahead fires timers early, unless [it takes at most a second off a delay](bugs/timers-a-little-early.md). That is safe, since finishing checks the lease.

## The work queue is library code

A claim creates a timer, and that timer is the lease. Reusing one timer for each worker would make less garbage, but needs a token to tell
one lease from the next. It was not built, since `dispatch --leases` already ran at 87% and 92% of `dispatch` in two alternating pairs of runs
(16,085 and 16,082 against 18,556 and 17,561 a second, with 8 nodes and 600 workers on the same busy machine). A commit cost the nodes 87 to 89 µs against 81.
Those runs were of 6 s, so they paid for little reclaiming. Two more pairs, of 45 s with 2,400 workers, gave 89% and 82% (21,866 against 24,578, and
14,846 against 18,212). No call took over 9 attempts, wakes apart. The load average was about 200, so none of these is a top rate.

- **A job that cannot be decoded is claimed all the same.** The first idea was for `claim` to lease it and go on to the next job. But with no next job
  the claim retries, which undoes the lease, so the bad job would never use up a try. The failure is now a value, of a type that `?` cannot pass on.
- **A job is checked at `put` for the size of its lease.** Otherwise a job of nearly 1 MiB could be put and never claimed.
- **One handle stands for three variables**, whose serials are consecutive. So no operation reads the queue's settings.
  A spread map cannot do that, since a restore moves its parts between hosts. Its directory never changes, and a connection reads it once.

## Freeing what a map removes

A removed key kept its cell, because readers and parked calls compare versions, and a version must not go back. Three things rest on that.

| what | once the tombstone is purged |
| --- | --- |
| a commit that read the key as missing | It relies only on the key being missing, so going back to the first version is harmless. |
| a validity interval | It starts no earlier than the table's last purge. A reader that a purge overtakes reruns, and the host then keeps tombstones twice as long. |
| a parked call | The host reports "empty, and last changed no later than this". That wakes a call that saw a value, and not one that saw none. |

Raising the version of every missing key at each purge would have been simpler, but it wakes every call that waits for a key, by nothing.

### A key that comes and goes while its waiter is cut off

At first one case was given up. A call was parked on a missing key, and was cut off for over a minute while the key was added, removed and purged. It
was not rerun, which P4 does not allow. The story `purge_reruns_earlier_readers` shows it.

No design keeps P4 exactly while a map's memory depends on its contents alone. Take a call that waits for a key which its host has not been told of, and two runs that
add and remove different keys. If the host ends in one state after both, there is a key for which the call must rerun in one run and must not in the
other. So a host must remember every removed key, or else every awaited one.

| option | why not, or why |
| --- | --- |
| Keep every tombstone while any worker is silent | One machine that dies, and is never declared gone, stops every map from freeing anything. |
| Rerun whoever read before the last purge | It misses nothing, but each failover or reconnect would wake every call that has waited a minute on a busy map. |
| Remember the last so many awaited keys | It needs no owner and no message, but P4 would hold only until the list overflowed. |
| **Log a pin for each call that is parked on a missing key** | The memory follows the parked calls. A pin costs two small mutations and two messages that no one waits for. |

A pin says that its key has not changed, so losing one only falls back to the second option, and can never lose a wakeup. It is dropped when its park ends, when a later change
to its key is purged, or when its session ends. For the last of these the session enrols at the host first, which costs a connection one round at each such host.
The first version enrolled a session without telling its gateway, so the session counted as silent and 26 seeds in 4,000 kept garbage.

One window is left, and by the argument above only logging every read of a missing key could close it. A call may be held up for over 30 s between its read and the logging of its pin,
while the map purges a later tombstone. It is not parked yet, and reruns as a `conflict`, unless the leader
[remembers that purge](bugs/late-pin-reruns-a-call.md).
