# A thousand nodes

**Both targets were missed.** No run on 1,000 nodes reached the end of its checks, on one machine or on many. So no wrong answer was seen, but the bins were never checked.
Every figure is from one run, with a build at optimisation level 2 and no link-time optimisation.

**The changes below were not in release 0.3,** since they were finished after its protocols were frozen. Release 0.4 has them, and [a fix for the cause that they missed](bugs/repeats-congest-a-restart.md). Every run had the map's changes. The second fault run and the runs on 167 machines also had the rationing.

## The questions for real machines

One machine cannot answer these. Its 32 cores carry a fortieth of the load, and its packets are nearly free.

1. What does a commit cost among 8 and 80 nodes that each make 200 a second? That says how few machines can carry 1,000.
2. Do 1,000 nodes, 24,000 workers and 100 million bins hold 200,000 a second for three minutes through a power loss?
3. Offered too much, do they slow down without stopping?

## What was thought to grow

- **The planner** already takes [5 ms](placement.md).
- **The limit of 1,024 hosts** does not bite at 1,000 nodes, since spare hosts stop at 512. It would stop a larger cluster from making a spread collection. One change gives such a collection 1,000 of the hosts.
- **The map** was sent whole, four times to each node. With the change, a cluster of over 16 nodes gossips only the difference, with a digest of the result. A small difference takes under 100 bytes in place of 93 KB.
  A node that is behind asks one peer at a time for the whole map. Its effect on a run was not measured alone.

Operations on the whole cluster were quicker than feared. These ran among 1,000 idle nodes on one machine.

| operation | ms |
| --- | ---: |
| creating a spread map, the first time and the second | 224, 91 |
| its length, in a transaction and in a snapshot | 147, and 445 to 634 |
| writing a copied variable | 110 |
| summing a million spread counters in a snapshot | 4,300 |
| subscribing to the feed, and getting one change | 98, 41 |
| enrolling one worker's handles on every host | 146 |

## On one machine

The machine had 32 cores and 64 GB, and the logs were in memory. There were 2,000 workers and 10 million bins. The idle nodes alone kept 55 to 70% of the cores busy, so little was left for recovering from a fault.

**Without faults** it held 5,000 a second for 25 s, and each second's p99 settled at 6 to 8 ms. It then ran out of memory in the audit, whose 1,000 connections each opened every host's bins.

**Workers took 74 s to start.** Each holds 18,000 handles, in 6.7 MB, and those make its node dial every other. When each held only its own host's variables, and relied on the controller to keep the rest, they took 8 and 12 s.

**The fault run** made 2,000 calls a second. One of three zones was killed at 10 s and restarted at 35 s. Every node was killed and restarted at 60 s.

| | first run | with rationing |
| --- | --- | --- |
| the zone is lost | full rate within 3 s, but a p99 of 0.4 to 1.2 s | full rate within 2 s, and then a p99 under 40 ms |
| its replicas are replaced | the rate fell to a tenth, and the moves did not end | the p99 reached 2.4 s, and was back to 13 ms after 11 s |
| the zone returns | 300 a second | **500 a second, and falling behind** |
| every node restarts | one call ended in the 20 s after the load | **16,000 ended, and the run was stopped undrained** |
| turns to another path, at most | 65,000 a second | 4,000 a second |

Whatever a node does about one silent peer, it did about hundreds at once, and that silenced more. These were changed together, nearly all only for clusters of over 16 nodes:

- A pong carried no echo if its node's turn had taken 200 ms, so a slow node seemed dead. A ping is now always echoed.
- A link's first 16 round trips did not count towards the timeout, and among 1,000 nodes nearly all links are that new. A new link is now judged by the others.
- Repeated pings, calls for a relay and searches for a newer map are rationed. A refused dial is repeated only for another message.
- A restarted replica repeated its question at every tick, and each question carries the runs of all 1,000 nodes. Repeats now wait a millisecond for each run.

That was not enough. When the zone returned, nodes made 20,000 new links a second, for a reason that was not found. A third of the machine then went in testing workers' liveness locks,
which the kernel keeps in one list for the whole machine. The benchmark also polled each node less often in the second run.

## On real machines

They were virtual, with 8 cores, TLS, and a controller on a further machine. Each node had 24 workers and was offered 200 calls a second.

| nodes | machines | committed a second | nodes' CPU for a commit, µs | workers' | packets | worst kind's p99 | workers started in |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 8 | 8 | 1,600 | 1,611 | 474 | 22 | 31 ms | 0.2 s |
| 80 | 10 | 15,947 | 1,119 | 289 | 23 | 114 ms | 2 s |
| 1,002 | 167 | **47,388** | 7,421 | 4,239 | 410 | 216 s | 17 s |

The last row is the cost of a collapse, and not of a healthy commit. Eight nodes had kept a machine 60 to 70% busy, so six seemed safe. That guess was wrong.

**It fell behind within its warm-up,** two minutes before the power loss, whose effect could not be seen. In the first seconds the median machine lost 6% of its CPU to its host, a quarter lost over 14%, and the worst lost 53%.
Up to 800 links a second were lost. Machines sent 90,000 to 150,000 packets a second, where those of the smaller run had sent 40,000. The rate wandered, mostly between 20,000 and 65,000, and its worst second had 2,108.
The lead changed 13,000 times. The cluster took another minute to settle after the workers had gone.

**A second run** on that cluster had 10 million bins, and workers that held only their own hosts' variables. They started in 3 s. It held 100,000 a second for 4 s with a p99 of 50 to 86 ms, and was then offered 500,000 for 8 s.
It committed 337,000 in the first of those seconds, 205,000 in the fourth and 124,000 in the last. Four seconds later it was at 91,000 and still behind, when its time on the machines ran out.

So an overloaded cluster of this size does not stop, but its rate falls far below what it can do. The machines could carry 200,000 a second for a moment, so the limit is probably ours.
The likely cause is that admission works for each gateway, and 1,000 gateways together admit too much even when each admits little. The next step is to count messages by kind during the fall.
