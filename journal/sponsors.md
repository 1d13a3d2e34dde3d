# Sponsors

**The problem.** A worker was enrolled in the log of every host where it got a reference. Each worker of
`dispatch` has handles on every host, so 80 machines had 1.9 million enrolments, and 1,000 would have had
24 million. On 80 machines the p99 [rose from 28 ms to 79 and 157](tail.md#a-second-set-of-machines-and-reference-lists)
when reference lists arrived.

The product was paid four times:

- At start-up, each pair of worker and host was a write to the host's log.
- A worker's first call at each host waited for one more round, since nothing told it that its gateway had delivered the enrolment.
- In each period a host sent 16 gateways the records of all their workers. A collection fetched every record of every host that it involved.
- A worker that moved enrolled again at every host.

## The options

| option | why not |
| --- | --- |
| no enrolment for what a name keeps | The name can be removed while the worker still has the handle. |
| enrol each worker at one fixed host | Its outage would stop calls that do not use it, and every collection would ask it. |
| enrol gateways at hosts | A gateway logs nothing. When it dies, someone must still know who its workers were, and where each has gone since. |
| batch the same enrolments | It saves messages, but every host still stores every worker, and every collection still reads them. |
| one sponsor | While it is away, garbage is kept at every host that its workers have used. |

**The choice.** A worker that needs more than eight hosts enrols at two *sponsors*, which are its node's own
host and the one half way round the cluster. Any other host logs only the pair. A collection asks the first
sponsor, which usually runs on its workers' node and answers from that node's gateway. If the first fails, it asks the second.

- A host keeps no horizon for a sponsored worker until a collection finds that worker silent. Before that, its horizon is the present.
- Smaller workers stay directly enrolled, because that is more exact. A silent worker with sponsors keeps older garbage at every host that lists them.
- A gateway now acknowledges the adoptions that it delivers, so a first call seldom has to.

## Figures

From the simulator (`lab/sim/tests/enrolment_cost.rs`): 80 nodes, and 4,000 workers that each adopt a handle on every
host within two seconds. The messages are reclaiming's own, in the whole cluster.

| | direct | sponsors |
| --- | ---: | ---: |
| enrolments in the hosts' logs | 319,996 | 14,300 |
| three quiet periods | 7,520 messages, 5.3 MB | 480 messages, 0.34 MB |
| a period with garbage on every host | 11,600 messages, 8.2 MB | 9,444 messages, 0.44 MB |
| a gateway dies | 9,787 messages, 2.4 MB | 3,016 messages, 0.13 MB |
| messages at start-up | 627,062 | **631,914** |

The last row showed that we had not finished: workers that start one after another left a gateway nothing to batch.
Sponsored adoptions now leave in rounds, a second apart. The test checks that five times the workers cost less than twice
the messages. We also considered having a gateway acknowledge an adoption by itself if another of its workers holds the variable.
That is unsafe if the gateway restarts between a collection's question to the sponsor and its question to the gateway.

**We did not reproduce the bursts of a second.** On one shared machine, with 40 nodes and 3,000 workers, other work decided the tail of both builds.

## What is left

- A worker that *stores* references still enrols directly at each host where it does, since only that host can refuse its late commits. That costs at most one enrolment for each host of a commit.
- A collection that has garbage to judge still asks every pair of sponsors that its hosts list.

## A deposed leader accepted adoptions

While working through the proof we found that an adoption by a connection that was already enrolled logged nothing. So a deposed leader could
acknowledge it, and the true leader's barrier would miss it. A host now shows that it leads first (`AdoptionProvesLead`).
