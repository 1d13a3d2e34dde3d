# The order of jobs across hosts, and which votes are logged

## The problem

A job's place is its commit's timestamp. The queue's host learns that only from the decision, and release 0.4 guessed around the gap in three ways.

| 0.4 did this | and this went wrong |
| --- | --- |
| A claim passed over any job that had an intent. | With 16 threads looking an urgent job up, it often waited behind 99 routine ones. No fault was needed. |
| A gateway held a submit's answer until the queue's clock should have reached its timestamp, for a second at most (`commit_wait.rs`, last in `3eb9b55d`). | Two leaps of a clock outlasted the second. |
| Every vote was cast with its prepare and logged, so that each commit had one timestamp (`f8cbf1b2`). | A look at a busy counter waited for unflushed prepares, and each held vote took a second flush. In a study with 2,700 tasks on 10 cores, the p99 of `look` went from 71, 55 and 61 ms to 184, 167 and 196. |

## What was chosen

1. **A claim waits for its best job's readers,** in the job's wait queue, so later readers wait behind it. It passes the job over once a reader has been undecided for 300 ms,
   since that reader is in an outage. The limit for stuck intents elsewhere is far shorter, and a few milliseconds of delay on a link would have passed it.
2. **A submit returns once the queue's host has durably recorded the decision.** No clock is involved.
3. **Votes are late and unlogged again, unless the commit may place a job.** The gateway chooses, by sending `Prepare` or `Commit`. A commit with a decider has one timestamp anyway.
   Finishing or extending a lease places nothing, so the usual pick, which finishes a job and moves stock, votes late.

## What it gained

`0c21cfc4` and `36c0246e`, which differ only by this change, ran alternately on one machine of 32 cores, in release builds. The command was
`tessel bench dispatch --nodes 8 --workers 2400 --bins 30000000 --unrelated --seconds 10`, flat out and then with `--rate 100000`. The runs are in their order.

| | before | after |
| --- | --- | --- |
| flat out, thousands a second | 98, 111, 110 | 117, 132, 125 |
| its p99 of the worst kind but claims, ms | 127, 114, 121 | 37, 31, 34 |
| its p99 of claims, ms | 27, 24, 25 | 27, 22, 25 |
| its µs a commit in nodes | 92, 85, 86 | 79, 72, 76 |
| offered 100,000: p99 of the worst kind but claims, ms | 156, 73, 1,439 (fell behind) | 220, 40, 38 |
| its p99 of claims, ms | 203, 23, 2,095 | 86, 24, 22 |
| seconds for which the CPUs waited for the machine's host, of about 860 used | 25, 3, 27 | 35, 6, 8 |

So the tail of 0.3 is back, but 100,000 a second is still not within 20 ms. The extra flush of a submit across hosts was not timed alone, since `dispatch` has none.

## The options

| option | why not |
| --- | --- |
| No vote is logged. A submit returns once the queue's host has the decision, and a new leader places no job until it has settled what it inherits. | This was the plan, and it keeps real-time order. But a job can still go ahead of one whose commit it has read. See below. |
| The host acknowledges the decision before it is durable. | It saves a flush. But after a failover both submits and claims must then wait for every inherited submit, even through another host's outage. |
| The queue's host is always the decider. | It is exact, and needs no logged vote. But a commit can have only one decider, so one that submits on two hosts, or claims on one and submits on another, would go one at a time. Groups showed that to be eleven times slower. |
| A job's place is the order of prepares at its host. | That agrees with real time and with reads, but not with the serial order of two blind writers. |
| A host that has answered a status query refuses the first gateway's decision. | It is Paxos's ballot, and should work. It changes decisions, releases and recovery for every commit, to spare only submits. |

**Why the plan was not enough.** A commit submits a job on host Q, and writes on hosts B and C. Its gateway has every vote. Q's node suspects that gateway, and counts the votes again: B says yes.
The first decision then reaches B. A second transaction reads B's new value, and submits a job on Q. Now C fails over, and its new leader votes afresh, up to a second higher. Q places the first job
at that timestamp, behind the second. Q never changed its leader, and the first caller had not returned, so neither half of the plan applies.
`a_job_stays_ahead_of_one_that_depends_on_its_commit` plays that, and fails without logged votes.

**A wrong guess** while writing that story: cutting the gateway off from Q was enough. Its decision went round the cut through a third node.

## A reader in between

An outside test on real nodes then reordered two jobs in five trials of five, as it did on 0.4. A host's clock leaps. A commit submits on Q and writes on B. A read-only call sees that write, and a
second job is then submitted through Q's node, which has not heard of the leap. Only the first *caller* had been held back. So the other participants now get the decision only after Q has recorded it.
Their intents last a flush and a round trip longer, which was not timed. It could be skipped when Q's own vote is the highest.

## Exposed submits

A decider shows its part at once, and so may a second host with a job. The queue's host Q cannot tell a history in which a reader has seen that from one in which nobody has,
so a later submit must exchange a message with someone before it gets its place. Its request now waits at Q for the **exposed** submits whose yes left before it came (`jobs/exposed.rs`).
`Prepare` marks those, and Q logs the vote of any part that may place a job. A new leader takes all the submits that it inherits to be exposed.

| option, all argued | why not |
| --- | --- |
| Every undecided submit holds later ones. | It needs no mark, and the held decisions above could go. But most programs submit beside a write on some other host, so any host's failover would stop every submit. |
| Count a submit from its prepare, and not from its yes. | Two commits that submit on two hosts would deadlock whenever their prepares crossed. From the yes, they must cross by more than a flush. The younger then gives way after 100 ms. |
| The decider refuses a timestamp over a bound that Q has promised. | Later submits must go above the bound, so clocks would run away. |
| The later submit's gateway reads the other hosts' clocks. | It cannot deadlock, but needs two new messages, and waits through the same outages. |

The price is that an exposed submit whose other host has lost its majority stops submits to its queue. Other exposed submits rerun ten times a second meanwhile.

## Bags

A gateway sees only a `Put`, and cannot tell a work queue from a bag. Were all puts to wait, a batch that pushes onto a queue and uses a second host would take two flushes where it took one.
So a host that places no job says so in its vote, and nothing waits for it. Those commits still log their votes, since the gateway must choose before it has heard from any host.
A gateway that recovers a commit knows none of its writes, so its caller waits for each host that has not said so. `resolve` can therefore wait for a participant that is down, where 0.4 answered on any host's record.

## Groups

A group takes one undecided new job at a time. With the rules above no story could break order without that, so its switch has gone. The behaviour stays while gateways of 0.4 can be in a cluster.
Dropping it afterwards should end the cost to transactions that submit to busy groups on two hosts.

## The checks

`lab/sim/tests/stories/job_order.rs` has a story for each rule, which fails with the rule off. With `--timers`, the simulator holds each submit to one timestamp, which must be above that of
every submit whose outcome was known before it began. Other commits may have several timestamps after a failover, as in 0.3.
