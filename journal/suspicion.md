# Only neighbours judge a node

**The problem.** After a burst of six seconds, 960 nodes of release 0.4 fell from 106,000 commits a second to 14,000, and stayed there. Counting packets
by kind showed why: 54 of the 90 packets of each commit were pings, probes, searches for a relay, reminders and status queries. A few slow machines looked
dead, every node investigated each of them, and admission counted none of that. Overload that falls on all nodes alike causes no such storm, which is why
[the earlier tests](overload.md) missed it. It takes a weak minority.

[On 1,000 nodes](fleet-of-0.5.md) this design was not enough, and four more rules were added.

## The design

| piece | rule |
| --- | --- |
| the retry budget | Every ping, probe, reminder, request for help and search for a relay is paid from one budget. It earns a tenth of the node's useful packets, and a floor that falls to 10 a second at 100 nodes. It replaced three separate token buckets. |
| gossip of leaders | Among over 16 nodes a new leader announces itself along the map's gossip. |
| patience | There, a wait that is merely late causes no message until its peer has been silent for 2 s. |
| urgency | A wait on which a wakeup or a lock depends is not patient. It has half of the budget to itself, and its first ping is never refused. |
| gathered reminders | A participant reminds a gateway of all its late decisions at once, and then leaves it alone for a while. |
| waiting acknowledgements | There too, a decision's `Done` and a `Forget` wait 0.8 s for a packet, and the `Done` of a `Forget` waits 4 s. |

Gossip, patience and the long waits begin once format 0.5 is in use. Until then a cluster has only the budget and the gathered reminders.

## What each piece gains

`lab/sim/tests/weak_minority.rs` has 60 nodes, of which six may send and receive 650 packets a second. The load is multiplied by four for 4 s. The simulator
is deterministic, so each row is one run. The first is the earlier code, and the others switch rules off, so all of them have gossip and gathered reminders.

| | p99 in the burst, ms | in the next 10 s | in the 3 s after those | suspicion's share of packets: in the burst, and last |
| --- | ---: | ---: | ---: | --- |
| before | 3,494 | 9,186 | 2,819 | 34%, 19% |
| the budget alone | 3,372 | 6,609 | 824 | 12%, 1% |
| patience alone | 2,619 | 3,509 | 34 | 0, 0 |
| waiting acknowledgements alone | 3,460 | 9,491 | 2,896 | 43%, 37% |
| the budget and patience | 2,610 | 3,413 | 39 | 0, 0 |
| the budget and waiting acknowledgements | 3,269 | 3,086 | 32 | 14%, 0 |
| all | 968 | 381 | 32 | 0, 0 |

At a hot bin, which was [an open bug](bugs/rate-stays-low-at-a-hot-bin.md), three seeds of eight stayed at a low rate after a kill without waiting acknowledgements, and another one of the eight with them.

Waiting cut the packets that only tidy from 44 a second for each node to 17, of about 185 in all. Gossip gains nothing alone: it keeps a failover quick once gateways are patient.
Gathered reminders were not timed alone. In their story, 20 late decisions take at most two packets.

`scripts/overload weak` does the same to 100 real nodes, with the data in memory. The builds were at optimisation level 2 without link-time optimisation. They had eight cores of a busy virtual machine, six
of which the ordinary load filled. Up to 4.6 s of CPU were stolen in a run. A starred run had six cores.

| | worst second's p99 from 10 s after the burst, ms | late wakeups | leads moved | segments for a commit |
| --- | --- | --- | --- | --- |
| before | 16,630; 17,514; 7,533 | 70; 33; 48 | 34; 19; 25 | 30.0; 28.8; 29.8 |
| the budget alone | 16,163\*; 16,163 | 273\*; 538 | 2\*; 0 | 21.5\*; 21.5 |
| and gossip, patience and gathered reminders | 14,467\*; 12,214; 74 | 39\*; 3; 1 | 0\*; 0; 2 | 19.4\*; 19.6; 20.0 |
| all | 65; 28; 38 | 0; 2; 3 | 0; 0; 0 | 16.4; 17.0; 16.9 |

- **The budget alone was worse than nothing here,** with about 2,000 commits a second in the burst against 3,300. Every late wakeup of those two runs was of a worker that had lacked a core, so the machine
  may be the cause. So may this: after a turn to a relay, the probe that finds the leader again queues behind mere suspicions. It was not traced, and it matters during an upgrade.
- Without waiting acknowledgements the storm was gone, but the busiest weak node had so little to spare that its backlog lasted 7 to 15 s.
- **Two of the three last runs still fail the test,** for wakeups of just over a second. Those that were quoted were on weak nodes, whose links had queues of over a hundred packets in the burst.

A restart of 120 simulated nodes on a nearly full network took over 30 s to regain the rate. It now takes about 15.

**The costs.** With 24 nodes, one was frozen six times for each build. The p99 of that second was 251 to 360 ms before, and is 311 to 404. The likely reason is that the dead gateway's commits
are recovered only after the gossip and a ping. A call that holds no lock takes 2 s longer to go round a broken link, or to fail with `Unreachable`.

**`tessel torture --nodes 18 --workers 18 --seconds 45 --seed 3163616729` fails P6, both before and now.** The calls that it quotes are nearly all takes from several containers, which stood still for over 2 s.
One run of each build had 28 violations before and 96 now, and the longest standstills were 2.8 and 4.1 s. The slowest wakeup took 0.6 s in both. The cause was not traced, so patience may have added to it.
That limit of 2 s also leaves no room for patience behind a broken link, which this seed does not draw.
[Later runs](bugs/takers-blamed-in-a-moving-line.md#with-18-nodes) point to long lines on full cores, and not to patience.

## What was tried or considered

- **Fixed delays for every wait,** as in the first prototype. They break P4. Each story of a wakeup or a lock behind a broken link fails without urgency. The least obvious case is a participant that lacks the decision on a watched key.
- **Patience with a decision that a request waits for.** Seeds 69 and 234 of `--grow --deferred --kinds --snapshots` broke P4 that way. A refusal overtook its prepare, which then left an intent that no gateway would decide.
  A refused take had to ask whether its reads still held, and waited 2 s behind that intent. A host cannot tell which requests owe a wakeup, so any waiting request now makes the decision urgent (`AwaitedDecisionsAreUrgent`).
  Remembering refusals was rejected, since a lost decision has the same effect. The figures above are from before this rule.
- **A budget that serves whoever asks first.** Searches for a relay are polled first and never end for a dead node, so they would starve the probes. The check that fell due first goes first.
- **A pause of 1 s between patient repeats** was built and deleted. Among many nodes the budget is the tighter limit anyway.
- **Refunds for a leader that gossip had found** were a mistake. Each paid for two more probes, and 120 restarted nodes took 30 s to recover.
- **Paying for the search for a newer map** together with the probes was another. It then all but stopped, so it keeps its own pace.
- **Recovering a deposed leader's commits without a ping** would save about 50 ms in a failover. It was not built, since every handover from a slow machine would then start recoveries.
- **A wait of 4 s for every `Done` and `Forget`,** as in the prototype. A worker repeats only its last 2 s of releases to its next node. So a gateway's death would leave records, and the variables in their results, for as
  long as the worker lives. And a caller that places a job may be waiting for a `Done`. So the gateway marks in each request's id whether the answer can wait.

## Dialling and enrolling on first use: not done

A connection enrols at a host before any use because it has *adopted* a handle there, from an id or a fork. Two invariants of `reclaim/src/lib.rs` rest on that:

1. Before a program may rely on a reference, a host of the variable has accepted it, and has the connection or its sponsors in its log. A collection asks only those gateways and sponsors.
2. The process that passed the reference on must keep its own until that acceptance.

If the enrolment waited for the first use, the second would have no end. A parent could drop its handle while an idle child held one that no collection knew of. The alternative is for every collection to ask every
sponsor, and then one silent machine keeps garbage everywhere. So adoptions still go to their hosts at once.

Those adoptions make the links too, so not dialling ahead would save the benchmark nothing. It would help a worker that reads handles which it never uses. But dialling ahead [was worth much](cold-start.md) to 80 nodes
that started cold, so it stays.
