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
**Open** until these runs have been repeated.

## Large commits

News of a commit waits for the log, so it waits behind large entries. A leader now has a large commit wait while 3 MiB of
earlier ones are not durable. One seed in 3,200 still woke late: after a broken link, the reply to a watch waited for three
entries of 8 MB, though the version in it was durable. Such a reply now leaves at once, unless its node has only just
become a subscriber.

**Open:** that is the case in seed 1814, which still wakes 32 ms late. `beb7392` sent the version ahead as news. That cured this seed,
but three others then never ended, for a reason that we did not find. We took it back.

**Open:** a decision logs its writes a second time, and cannot be made to wait. So P4 still needs a link that carries two of the
largest entries in well under a second. To send news of a decision before it is durable would remove that need. But its
version may change in a failover, and the gateway would then wake a call for nothing.

## A late enrolment

`resolve` took any enrolment of a commit's session as proof that no record had been dropped. An enrolment that was delayed
until after its worker's death broke that. To refuse old enrolments would rest on workers' clocks, and to remember every ended
session would grow without bound. So a host raises its clock past the commits that it agrees may be dropped, and logs when each
enrolment began. An enrolment proves something only of later commits.

## Failover

Three nodes had a machine each, and the workers were on the two healthy ones. Through two pauses and three one-way cuts of 4 s, in
both directions, the slowest call took 467 ms. After a kill, `failover_ms` was 277. Workers on the node that was cut off waited
for the whole cut.
