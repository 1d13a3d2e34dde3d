# Where an order's time goes, and what a busy key did to other calls

**The rate of `tessel bench orders` as first written is still bound by its busiest SKU, and its p99 in a closed loop is still about a second.** Six rules cut the waste around that key.
None shortens its turn much, and this entry says why. [The rota](rota.md) was the earlier try.

Every figure is from 3 nodes with 9 hosts, on 8 cores of a machine whose other 24 were full. The builds had no link-time optimisation, runs took 2 or 3 s, and **a cell is one run** unless it lists several.
That machine was slow at hand-offs. Its kernel left threads in run queues beside idle cores: event loops for 24 to 33% of the time, and workers for up to 55%. So trust counts here more than times.

## The limit

A scratch build logged every round, grant, vote and refusal. Three orders in ten have the busiest SKU, and read its counts exactly, so they go one at a time.
Hardly any turn is wasted: the key was answered under a lock 1.00 times for each commit, and 98% of attempts with locks committed.

| part of a turn | hops | flushes | median, ms |
| --- | ---: | ---: | ---: |
| The decision comes, and the next holder is answered. Its gateway reads its other hosts again, since their answers end before this one begins. | 5 | | 1.3 |
| The body runs on about 150 prefetched keys, 40 of them leaves. | | | 1.0 |
| Nine hosts log their prepares, and vote. | 5 | 1 | 3.3 |
| The queue's host logs the decision, [before any other may have it](order-of-jobs.md#a-reader-in-between). | 4 | 1 | 2.4 |
| all | 14 | 2 | 8.3 |

The mean turn was 9.3 ms, which is 108 a second, or 360 orders. With the nodes' folders in memory it was 6.5 ms, and 558 orders. An idle cluster here has round trips of 0.19 ms and flushes of 0.13 ms.
At those a turn would take 2.6 ms, for **1,300 orders a second.** The least that any lock allows is 8 hops and one flush, which with no time for the body would give 3,900. PostgreSQL's holder is in the process that has the row.

A closed loop of 128 orders therefore has about 110 in that line, for a second each. The rate does not fall with the load: offered 700 a second, the unchanged build did 356, against 362 in a closed loop.
But once a backlog has used up a connection's credits, orders for other SKUs wait in it too, since no one knows a call's keys before it runs. Their median was then 115 ms, and a tenth took over 1.9 s.
Offered 150 a second, the p99 was 94 ms.

## The waste beside the line

| what the trace showed | rule |
| --- | --- |
| Half of the orders with no busy SKU lost their first attempt, and some lost ten. A claim that found the queue empty, and locked by an older put, waited **as a reader.** So every younger put was refused for it. | Such a consumer waits with no access. A younger put's item serves it as well. |
| Each order of the busiest SKU lost twice before it took locks. It had read a copied setting, and such a call first reran in the hope that only the setting had changed. | A call that ran to its end on 8 keys or more takes locks at once. |
| A rerun that waited at the busy key kept the keys that sorted before it at that host. Only calls small enough for a batch gave them up. | Any first read that is to rewrite a key does. |
| A doomed commit was still prepared at eight hosts, since the gateway counted only the waiting calls that a batch could take. | It counts every fetch that waits for an exclusive lock. |

The rows of this table are cumulative. A *cold* order has none of the 20 busiest SKUs, and a *warm* one has some of them but not the first.

| | orders a second | seconds stolen | cold orders that commit at once | cold orders' mean, ms | warm ones' | prepares for a commit | worker µs for a commit |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| unchanged | 362 | 0.8 | 51% | 50 | 141 | 6.4 | 1,624 |
| the first two rules | 464 | 0.6 | 92% | 30 | 93 | 4.7 | 1,094 |
| and the third | 445 | 0.2 | 96% | 25 | 68 | 4.6 | 1,166 |
| and the fourth | 361 | 1.5 | 97% | 32 | 88 | 3.7 | 1,506 |

The second rule alone made 518 a second against 413, and took an order from 2.7 attempts to 2.05. With the third but without the first, 44% of cold orders committed at once, so that gain is the first's.
Later runs of the final rules had compilers on the same cores. They made 170, 407, 141, 68 and 116 a second, against 223, 116, 169, 51 and 68 without, which shows nothing about the rate.
Their orders took 1.6 to 2.1 attempts, against 2.6 to 3.1. `transfer` made 8,008 against 7,886, and `dispatch --plain` 11,222 against 10,204. In a second pair both were far slower with the rules, but lost five times as much CPU to the host.

## Readers beside a busy range

A program from the guide held the first free seats of a show, and browsed them with one range. Its browsing had the p99 of its holds, for two reasons.

- **A reader that lost once queued behind every older writer.** A call that only reads, and at one host, now tries five more times without locks. Its prefetch is one answer, which needs no check.
  A first version asked that the attempt had run to its end. The p99 was then still 1.6 s at 2,000 calls a second, probably since a browse is cut short when it reads a seat that has just been taken. So the rule goes by the last attempt of its kind that did end.
- **Kinds of call took turns at credits by starts.** A hold keeps its credit for a second, so hardly more browses than holds could start. In one run 63% of a browse's time was that wait. A call that takes locks now costs its kind eight turns.

These two rules were timed only together, and with the other four, in alternating runs from Python with compilers on the same cores. A call timed out after 4 s.

| the p99 of a browse, ms | unchanged | with the rules |
| --- | --- | --- |
| offered 1,000 calls a second | 3,979; 4,002 | 184; 928 |
| offered 2,000 | 4,019; 4,034 | 373; 3,839 |

The holds of one show still go one at a time, since their conflict is real, and some timed out in every one of those runs. **A reader of several hosts still queues,** and has an expected failure in `lab/sim/tests/stories/beside_queues.rs`.
More tries would only delay a `look` at busy counters, which always loses without locks. Rerunning it on a cut would work, but each cut pauses commits.

## What stands in the way

| option | verdict |
| --- | --- |
| Send the decision to all hosts at once. | Tried, with the order of jobs broken, to see what it is worth. The hand-over began 2.4 ms sooner, but the runs made 386 to 410 a second against 374 to 413, which is within their noise. |
| Do so when the clock on the queue's yes has passed the commit's timestamp. | It needs no message. But the next holder's job could be decided there first, and claimed ahead of the job that it follows. |
| Do so, and mark the submit as exposed. | It is sound. But a busy key always has such a submit, so any host's outage would stop every submit to that queue. |
| Wait until the queue's host has the decision, and not for its flush. | It saves two hops and a flush. After a failover, a claim could pass an urgent job whose commit a reader has seen. |
| Keep the rerun's other answers valid while it waits. | Only a lock could promise that, and no safety rule may rest on one. |

So turns could be a third shorter at best, at the price of a promise. Only batches share a turn among calls, and wide batches lost. The cure for such a program is still `only`, by which it reads no count.

## With both options, and `joined`

These profiles are of the unchanged release build, and led to no change.

| | a second | µs for a commit in nodes; in workers | idle | what binds it |
| --- | ---: | --- | ---: | --- |
| `orders --partition --only` | 3,202 and 2,937; 3,697 with nodes and workers on cores of their own | 296; 219 | 50% | An order makes 14.8 rounds in turn, which are three quarters of its time. The body takes 1%. A round took 2.3 ms, against 0.19 on an idle cluster. |
| `joined` | 23,600 | 131; 83 | 45% | The three loops are three quarters busy. Eight reads meet 5.5 of the nine hosts, and each of those logs a prepare, a decision and its forgetting on three replicas. |

No function of a node has 6% of its time in either, but for the kernel's wakeups in `orders`, which have a tenth. [Joining a line's rounds](rota.md#two-smaller-rules) has been tried. For 85,000 a second, `joined`'s loops would need 35 µs a commit where they take 95.
That takes a commit in which a host that was only read logs nothing. Today a transaction is committed when every participant has durably voted, so such a host must be asked after the others, and some host must then log the outcome. That trades three log records for a second flush in turn, and was not built.
