# What the fault tests found on quiet machines

Each torture run had a virtual machine of 8 cores to itself. Their speeds differ by up to a factor of two.

## Lines for locks under overload

`tessel torture --overload --seconds 120` broke P6 in every run that finished. Admission kept a standing queue, so a read
took 35 ms where it had taken 3, and a commit 80 ms where it had taken 10. A call in a line for a lock pays that for each
call ahead of it, and the lines had 30 or 40 calls.

| target for queueing | runs that kept P6 | longest standstill | longest wait in a line | worst 10 s, as a share of capacity |
| --- | --- | --- | --- | --- |
| 25 ms | 0 of 3 | 2.1 to 3.2 s | 9.4 to 10.2 s | 102 to 127% |
| 10 ms | 4 of 4 | 1.3 to 1.8 s | 3.9 to 4.8 s | 84 to 107% |
| 5 ms | 2 of 4 | 1.3 to 2.3 s | 2.2 to 2.4 s | 50 to 86% |
| 10 ms, with turns at each gate | 7 of 7 | 1.1 to 1.95 s | 3.7 to 4.6 s | 77 to 106% |

We chose 10 ms. It costs throughput, because a queue makes batches larger. The first row is from before reference lists
replaced the trace. The limit on a standstill is 2 s, so the margin is thin. We did not build a lower target only for gateways
that have lines, since the queue is made by other gateways' floods.

The two failures at 5 ms were of another kind: one worker's first requests waited for 2 s just after a partition healed.
Reading the code showed a way for that to happen. All of admission's queues shared one virtual time, which the quick queues
advanced. So a light session's request stood behind everything that a flood had left at a slow node's gate. A unit test
shows this, and sessions now take turns from the front of each gate. We did not prove that it caused those two failures.

In 5 of those 15 runs with reference lists, garbage took 4.9 to 7.8 s to leave memory, against a limit of 3.75 s (P5).
In the others it took at most 2.6 s, and without overload 0.4 s. Collectors [gave way to calls for too long](reclaiming.md#under-overload).
[A third cause](bugs/late-eviction-under-overload.md) was in the limit itself.

## Large commits

News of a commit waits for the log, so it waits behind large entries. A leader now has a large commit wait while 3 MiB of
earlier ones are not durable. One seed in 3,200 still woke late: after a broken link, the reply to a watch waited for three
entries of 8 MB, though the version in it was durable. Such a reply now leaves at once.

Seed 1814 was still late, because its node had only just become a subscriber, and the reply waited for that to be logged. A reply also waited if any other
key in the request had a version that was not durable, and always if it was to a subscription. So the general rule is now that **a new watch is told of each
durable version at once**, as news if the reply itself must wait (`DurableVersionsGoAhead`).

`beb7392` had tried that for new subscribers, and three seeds then never ended. Seed 3046 shows why. It sent the news for every copy of a request, and kept each until it was acknowledged.
With three packets in ten lost, each loss counted as a broken link. Each piece of news that arrived then had the gateway repeat its unanswered watches, and each repeat
made more news, so the traffic grew without bound. Only a watch that is new to the leader now makes news.

With that, 2 seeds in 4,000 were late, each for another reason:

- In seed 3510 a commit across hosts had returned, and its decision waited in the log behind two entries of 8 MB. The commit was certain by then, but a failover could
  still change its version, and to report that version could wake a call for nothing. So the leader now reports only that the version is **above the last durable one**
  (`DecisionsGoAhead`). It does so only while large entries are in the log, so other commits cost no further message.
- In seed 3450 a new leader had to copy large entries to a follower before it could serve. An empty append overtook the first, and Raft then sent that entry again,
  which cost 0.7 s (`ProbeIsSentOnce`).

With those, 1 seed in 4,000 was late. In seed 2661 a watch arrived just before its key's change became
durable, and the reply waited for the large entries that had been logged since. While large entries
are in the log, such a version now goes ahead as soon as its own entry is durable. The story for that
showed one more case, in which the large entry changes the same key again. So the versions that the
key had before go ahead too. The leader finds them in its undo records.

After that, none of 3,000 seeds was late: 0 to 2,699, and 3,300 to 3,599.

A new leader still cannot serve until a majority has its log. So in a failover P4 needs a link that carries the large entries which are in flight in well under a second.

## A late enrolment

`resolve` took any enrolment of a commit's session as proof that no record had been dropped. An enrolment that was delayed
until after its worker's death broke that. To refuse old enrolments would rest on workers' clocks, and to remember every ended
session would grow without bound. So a host raises its clock past the commits that it agrees may be dropped, and logs when each
enrolment began. An enrolment proves something only of later commits.

## Failover

Three nodes had a machine each, and the workers were on the two healthy ones. Through two pauses and three one-way cuts of 4 s, in
both directions, the slowest call took 467 ms. After a kill, `failover_ms` was 277. Workers on the node that was cut off waited
for the whole cut.
