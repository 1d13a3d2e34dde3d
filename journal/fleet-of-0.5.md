# Release 0.5 on many machines

## The questions

The [retry budget, patience, gossip of leaders and waiting acknowledgements](suspicion.md) had run only on one machine. That cannot answer these, because it carries
a fortieth of 1,000 nodes' load, its packets are nearly free, and all its nodes share one machine's luck.

1. Do 1,000 nodes and 24,000 workers hold 200,000 a second for three minutes, through a real power loss, with every check passing?
2. Do they keep their rate in a burst that they cannot carry, and how soon after it are they normal?
3. On 80 machines of 4 cores, at 100,000 and 200,000 a second, what is the tail beside a bare commit's and beside release 0.4's? Which machines make it, and are any wakeups late?
4. How long does a failover from a frozen node take there?
5. What limits the busiest node, and does anything cost a node in proportion to the cluster's size?

Five machines rehearse the scripts first.

## Method

The machines are virtual, with 4 cores, and their network is a tunnel that runs on those cores. Their hosts take CPU from them. *Stolen* gives the cores that the median machine
lost, and then the worst. Every run had TLS, unrelated workers that held every host's variables, a fresh cluster and seed, and a further machine for the controller.
Each figure is of one run. "Before" is the code as this page's questions were asked, and "after" has [the changes below](#what-was-changed). Neither has lending, or the quicker ticks of busy hosts.
The runs took 278 core-hours, of which starting the machines and copying the programs took over two fifths.

## A thousand nodes

**They held the rate and gave exact answers, but 223 wakeups were late, so the run failed.** Both runs had plain release builds, 24,000 workers and 30 million bins, and were offered 200,000 a second.

| | before | after |
| --- | --- | --- |
| nodes, and machines | 1,002 on 167 | 1,000 on 200 |
| stolen | 0.7, 1.3; in the first seconds the worst lost 2.4 | 0.2, 1.6; the worst lost 2.4 for seconds at a time |
| workers started in | 86 s | 58 s |
| commits a second | 109,000 after 10 s, and 52,000 after 28 s; stopped there, unchecked | 200,089 over 180 s; the worst second had 190,020 |
| a second's p99 | 17 s | median 127 ms, and at most 707 |
| a machine's dials a second, of which the sampler made 10 | 600 | 10, and 20 as the power failed |
| a node's packets a second: calls, Raft, tidying, suspicion | 1,060, 85, 140, 360 | 635, 450, 240, under 9 |

**The second run had a fifth more machines, and quieter ones.** So the pair does not show what the changes gain, together or alone. Another run of the old code would have cost more than was left.

- **The power loss.** At 65 s the busiest machine, with five nodes, was cut off and lost its power. It came back 43 s later. The rate stayed over 196,000 in the next four seconds, whose p99s were 492, 707, 629 and 77 ms.
  Three of its hosts had new leaders at one moment, and the other two 1.1 s later. The cut itself took 2.6 s to reach every machine, so the failover cannot be timed from this.
- **The burst.** At 180 s it was offered 500,000 for four seconds. It committed 403,000, 440,000, 384,000 and 340,000, and then 310,000 with the backlog at its peak. That is 70% of its best rate, and **the target was 80%**.
  The backlog ended 7 s after the burst, and the tail was normal 4 s after that. Over the whole run the worst kind's p99 was 957 ms, and the claims' 2,234.
- **The late wakeups** were on 19 machines, and the longest took 5.3 s. Of the 223, 76 began in the two seconds of the power loss, and 44 in the burst or its backlog. Only 80 are explained by a wait for a core.
  None was traced. The dead machine's workers ran on its neighbour, and each had to declare 18,000 holds to another node, which is the likely cause of the 76.
- **Leads moved 346 times,** and leaders gave way 195 times because their machines were slow.

### How two machines brought down 167

In the first run, the median machine had half a core idle for the first seconds. Two that were next to each other in the map had each lost about two cores, and neighbours share hosts. Then:

1. At 5 s, dials rose from none to 330 a second on each machine, and the workers' CPU nearly tripled. By 6 s, 155 machines had no idle time.
2. From 4 to 10 s, 7,800 links timed out. Of the 9,400 turns to a relay that were logged, seven in ten were for those two machines' twelve nodes.
3. Those machines were left with 2,600 and 4,200 connections of their 7,000, and never caught up.

The rest is from reading the code, since the dials' owners were not recorded. The retry budget had left four ways for every node to turn on the same few.

### What was changed

| the flaw | the rule now |
| --- | --- |
| A gateway that had lost a host told every worker that was kept waiting. Each then dialled up to five nodes, and many moved. The budget counted none of that. | A gateway that has heard from over 16 nodes in the last second tells workers only of hosts that a wakeup may depend on. |
| A tenth of the packets of 1,000 nodes is many times what one machine can take. | Beyond 100 members a node earns less in proportion. Beyond 400 its patience with a leader grows, to 5 s among 1,000. |
| A gateway was not patient at its first use of a host, and a new load is all first uses. An urgent wait was also assured of every ping that followed an answer. | It is patient once it has heard from the node. Only a wait's first ping is assured. |
| A machine that stood still for 300 ms could lose all its links, and had to shake hands with every node again. | A link may stall for 3 ms for each member, if that is longer. |

In the runs, a participant's patience with a late decision grew too. Seed 34 of `--sponsors` then kept garbage for too long, behind the intent of a commit whose abort had been lost.
Few hosts wait for any one gateway, so that patience is 2 s again. That form has not run on many machines.

In a large cluster, a broken link now costs an ordinary call more time, and a link that has been cut is dialled afresh later. A host that every worker is parked on would still set off the workers' search.

With these, 400 nodes on 80 very noisy machines (stolen 0.5, 2.8) were offered 80,000 a second, and 200,000 for five seconds. They committed 162,000 to 176,000 in the burst, with no storm of dials.
That run failed too. It had 45 late wakeups, and 1,415 jobs and 21 calls were left when its 5 s to drain ran out. The machine that had lost most CPU had a p99 of 10 s.

### What grows with the cluster

- **Scans of all routes and windows** were the first guess, and it was wrong. In the first run `Transport::poll` took 0.8% of a node, and `Congestion::scale` did not show. Both were left.
- **Setting every link's stall limit** at each change of the timeout took about 2%. Among 1,000 nodes the limit now seldom changes.
- **Packets are the cost.** A machine that committed 1,000 a second used 2.7 cores. Its nodes' loops took 0.8, and the tunnel and the kernel's threads 1.5. A commit took 6.7 written packets, and the machines counted 42 segments.
- **Starting workers is the largest cost that grows.** Each adopts 18,000 handles, and its node sends 480 packets of enrolments a second until all have started. [Enrolling on first use is unsound](suspicion.md#dialling-and-enrolling-on-first-use-not-done),
  and that finding was checked again. Spacing the rounds by 8 ms for each host is sound, but would move the last rounds into the first seconds of the load, so it was not built.
  Dialling ahead stays too, and was not timed again.

## Eighty machines

One set of machines ran all these in turn, with one node each, 4 s of warm-up and 15 s of load. Workers and bins were in proportion to the rate. "Before" was built by `scripts/pgo`.
"After" had plain release nodes with those same workers, and 0.4 was a plain release build, whose benchmark cannot time bare commits beside the load. Times are p99s in ms.

| offered | build | committed | worst kind | claims | bare commit: idle, beside | by machine: least, median, most | late wakeups | stolen | machines that lost over a core |
| ---: | --- | ---: | ---: | ---: | --- | --- | --- | --- | ---: |
| 100,000 | before | 99,887 | 364 | 148 | 105, 210 | 141, 172, 1,005 | 0 | 0.7, 2.6 | 24 |
| 100,000 | 0.4 | 100,030 | 586 | 201 | 107 | | 21, on 1 machine | 0.6, 2.9 | 24 |
| 200,000 | before | 192,430 | 7,586 | 10,150 | 113, 2,601 | 967, 1,893, 12,198 | 144, on 2 | 0.7, 2.9 | 33 |
| 200,000 | after | 199,683 | 6,496 | 8,610 | 98, 1,449 | 699, 1,400, 14,303 | 364, on 2 | 0.5, 3.0 | 26 |
| 200,000 | 0.4 | 182,715 | 11,092 | 11,493 | 73 | | 301, on 6 | 0.7, 2.8 | 28 |

**The target was missed.** The worst p99 was 1.7 times a bare commit's at 100,000, and 2.9 and 4.5 times at 200,000. There the backlog of jobs grew in the run of "before", and 0.4 had not drained after 10 s.
The late wakeups of 0.5 were all on machines that had lost two or three cores, and over four fifths of them are explained by waits for a core.

**The busiest node is short of turns on a core, more than of speed.** At 200,000 the nodes with double load wrote about 7,000 packets of calls a second, 120 of Raft and 30 of suspicion. Their loops ran for 0.55 to 0.7 of the time,
and waited for a core for another 0.3, though their machines had a core idle. Two thirds of a loop's time was in its own code, where the largest share was `memmove`'s 4%. Sending took 7%, receiving 5%, and waking workers 5%.
Two machines that had inherited a second lead were among the slowest, though they had lost little CPU.

**A frozen node.** At 100,000 a second the busiest node was stopped for 5 s, once for each build. That run had no warm-up and 1.6 million bins.

| | until a new leader served, by the logs | `failover_ms` | others' p99 meanwhile | late wakeups | stolen |
| --- | ---: | ---: | ---: | ---: | --- |
| before | 379 ms | 226 | 234 | 0 | 0.6, 2.7 |
| 0.4 | 516 ms | 415 | 1,838 | 2 | 0.8, 2.9 |

The logs' clocks agree within tens of milliseconds. **`failover_ms` is too low here,** since it dates a death by the last answer from the host, and slow machines get theirs late.

## The late wakeups of `scripts/overload weak`

Four runs of "before" had 0, 1, 0 and 0, on eight cores from which 7 to 28 s were stolen. The one took 1,056 ms, in the burst, and its worker had waited for a core for longer than it was late.
It was on the node that is both weak and doubly loaded. In each run the longest queue of a weak node reached 213 to 343 packets. A round trip crosses that twice, which takes 0.6 to 1 s.
A claim's commit needs one round trip, and may wait for another, since only two entries may be in flight. So the likely cause is the saturated link itself, and no timer or lost message. That is arithmetic, and the claim was not traced.
Only moving the lead, or admitting less to that node, can shorten it.
