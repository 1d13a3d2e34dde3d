# Reclaiming

**The problem.** A million remote references are made and dropped each minute, holders crash, and a
paused one must find everything an hour later. Cycles cross hosts.

## Tracing alone, not holder lists and a trace

Cycles need a trace whatever else is done. Holder lists would free most garbage sooner, but they are a
second mechanism with races of its own, and a logged edit in every commit that first stores a reference.
Five minutes are allowed, and a trace every 20 s takes half a minute. So only the trace was built; the
lists were never tried.

That has a price. Lists would say what an absent host or a lost gateway held. Without them, *all* garbage
older than the silence is kept, dormant, until it ends. Garbage also stays in memory for longer.

## What the first design got wrong

These were found by working through the proof. Where a rule is named, a story fails without it.

- *A gateway knows exactly what its paused worker holds.* Not if the worker has since moved to another
  gateway that died. So each connection is enrolled, not each session.
- *Enrol at one fixed host.* Its outage would stop transactions that do not use it. Any host that the
  transaction needs anyway will do (`EnrolFirst`).
- *A gateway pins a commit's references until it is decided.* A dead gateway pins nothing, and its
  commit may still arrive. Hosts refuse it instead (`LateRefsAreRefused`), and a gateway that has been
  away must not vouch for what lay unread (`RollCall`).
- *An absent node is silent.* Then one dead node would keep all older garbage for good. A gateway holds
  nothing of its own, so only its unaccounted workers count.
- *The gateway records the references in each answer, and drops race with those.* A worker that declares
  its own holds, ahead of the request that confirms them, has no such race.
- *Each host keeps a horizon in its own clock.* With births counted in traces, one number serves all.

## What tests found

- The simulator: a node that had answered a step, and then restarted or gave the trace up, left another
  sending it marks for ever. In a long step every node is now asked again.
- The simulator, 3 times in 140,000 seeds: **reachable variables were deleted.** A trace's number starts with
  the directory's term, and we had assumed that a leader serves once in a term. After a hand-over that timed
  out it counted from one again, and a node carried on an old trace under the new one's orders.
- Real processes: a blocking program that was idle when its node restarted never reconnected, so it
  counted as silent and older garbage stayed. The library's thread now reconnects for it.

## Figures

One 32-core machine that other work kept at a load of 80 to 120, so times are poor and counts are not.
`tessel bench churn --nodes 8 --seconds 150`, with 21 holders killed, 6 paused and one node cut off:

| | references a minute | freed in use | leaked | longest to reclaim | peak variables | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| first run | 949,868 | 0 | 0 | 145 s | 2.0 million | 3,467 MiB |
| as shipped | 1,156,768 | 0 | 0 | 126 s | 2.2 million | 2,232 MiB |

Between the two, a host's variables went from a hash trie to a B-tree, and a sweep was allowed 16 slices
ahead of the disk instead of one. Memory is of all eight nodes, so of three copies. With no faults the
median time to reclaim was 30 s and the longest 53 s.

Two runs of `--seconds 600` on 16 of those cores, each with 85 holders killed, 26 paused and 6 nodes cut off.
Neither freed anything in use or leaked. The second had the new allocator. Memory and disk are peaks in MiB.

| references a minute | longest to reclaim | memory, by quarter | disk, by quarter |
| --- | --- | --- | --- |
| 1,185,444 | 207 s | 1,758, 2,529, 2,595, 2,670 | 1,254, 1,629, 1,681, 1,673 |
| 1,197,843 | 172 s | 1,732, 2,232, 2,491, 2,369 | 1,231, 1,344, 1,604, 1,579 |

From the third quarter to the fourth, memory moved by +3% and -5%, and disk fell a little in both.

**`dispatch` beside it does not keep its p99 within 20%.** On a 32-core machine that ran nothing else, with 8
nodes and 512 workers at half their top rate (about 28,000 a second), its p99 over 20 s was 59, 67 and 68 ms
in three runs beside `churn --hold 10`, which was killing and pausing holders. In the seconds before, alone, the
median of each second's p99 was about 22, 14 and 7 ms; beside it, 35, 49 and 48 ms. We have not found how
much of that is tracing, and how much is churn's own commits.

It still does not with smaller slices and a longer log: at 58,000 a second with 2,400 workers, 39 ms alone and 111 beside 300 s of
churn. The worst second in each five was 5 to 16 ms in some stretches and 100 to 750 ms in others, so the cost comes in bursts, and
not from churn's steady commits. Snapshots, which take 0.3 to 0.9 s there, and traces are the suspects. They were not told apart:
three shorter runs that logged each were on a machine that lost 16 to 23% of its CPU to its host, where dispatch alone was already
slow. Their ratios were 6.6, 3.4 and 0.5. One failed the backlog check, and in another a worker stayed parked for 1.2 s beside a job.

With 30 million bins under `dispatch`, a trace took 32 to 87 ms: an array that has never held a reference
is one step. With nothing to mark, a trace is nine small orders to each node and two log entries a host.

## Known costs

- A dormant variable leaves its id and its references in memory, so a tiny one saves little.
- Waking reads the disk on the node's own thread. For a huge array that stalls the node.
- Every snapshot rewrites the dormant variables, and a restart reads them all in before shelving them.
