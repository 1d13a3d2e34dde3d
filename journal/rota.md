# Orders as first written: wide batches, and a rota

**The rota lost, and was reverted with wide batches.** It is the trial of what an earlier study called a lane. The commit is "Let wide calls and counts join
batches, and have gateways take turns at a bottleneck". Two smaller rules came of the same traces, and one of them was kept.

## The problem

`tessel bench orders` made about 150 orders a second on 8 cores and 400 on 32, with a p99 of 1 to 2.5 s. A scratch build logged each round, wait and batch.

- Of 128 open orders, 95 were reruns that waited for locks. No batch could take them. They use about 150 keys where a member may have 16, and they read
  counts, which a batch could not show once a member had changed them.
- So each order of the busiest SKU had that count to itself for about 20 ms on 8 cores, of which the commit took 14.
- A cluster of 8 nodes has 24 hosts. A range that is not partitioned reads a leaf on each, and all of them take part in the commit.

Figures for 8 cores are from a machine with a load average of 60 to 150, without link-time optimisation. Those for 32 cores are from an idle one, with switches in one release build.
Both had 8 nodes and runs of 3 or 4 s. **Each figure is one run.** No unchanged build ran beside those on 32 cores.

## Two smaller rules

| `orders --partition --only`: orders a second; their p99 in ms | 32 cores | 8 cores |
| --- | --- | --- |
| neither rule | 5,160; 47 and 4,968; 50 | 1,461; 226 |
| sequels | 4,996; 64 and 4,946; 60 | 1,664; 272 |
| sequels, and no barrier for a new claim | 5,540; 45 and 5,955; 41 | 1,563; 239, with 1.8 s of CPU stolen |

**A new claim raises no barrier.** A claim in place that met an undecided submit held the votes of later submits, so that it could learn that the queue was empty. It now waits for the job.
After 90 ms it raises a barrier as before, so a claim that would pass over a busy queue does not starve.

**Sequels.** Each line took three rounds: a leaf, its records, and a bound on a count. A worker was made to remember what followed each range, and to ask for that with the leaf.
That gained 14% where the cores were full, and nothing on 32. The queue's host may have been the limit there. The barrier's rule was not timed without sequels.
One run did not pay for another mechanism, so the commit "Prefetch what followed a range last time along with its leaves" was reverted.

## The trial

Batches first took members of up to 512 keys, and showed speculative counts. That gained little, because a batch that needs several busy keys always finds some older call at one of them.
So in the **rota** a gateway's reruns held no locks. One batch for each gateway queued for the busiest key, with the time of its request as its priority, and then took them all.

| orders as first written: a second; p99 in ms | 32 cores | 8 cores |
| --- | --- | --- |
| unchanged | 342 to 418; about 1,000 ([earlier runs](cost-of-0.5.md)) | 171; 2,043 and 144; 2,540 |
| wide batches | 454; 812 | 133; 2,394 |
| the rota, with turns of 15 ms | 552; 715 | |
| with turns of 30 ms, and no dry runs | 612; 566 | |
| and with dry runs | 642; 374 | 260; 1,415 |
| the same, offered 600 a second | **132**, and the backlog grew | |
| a later version that sent fewer calls back to their hosts, offered 300, 350 and 800 | | 141, **76** and 185 |
| unchanged, offered 300 and 400 | | 103 and 98 |

A *dry run* let a call that was cut short go on to its end without locks, so that its rerun needed one round.

| 32 cores: thousands a second; p99 in ms | wide batches | the rota |
| --- | --- | --- |
| `transfer`, 1,024 workers | 11.6; 328 and 12.1; 332 | 10.9; 259 and 11.5; 240 |
| the same, with calls on one host in the rota too | | 12.3; 197 and 11.7; 213 |
| `dispatch --plain`, 2,400 workers | 15.2; 2,124 and 17.5; 1,955 | 22.4; 1,151, but 15.9; 2,189 if the rota opened less readily |
| its claims' p99 | 479 and 388 | 67 and 267 |

It was to be kept if `--plain` gained half. It missed that, but the reason to drop it is that **it has two stable states.** In the good one every batch commits. A call that runs alone is older than
the next batches, so it wounds them or outlasts their snapshots, and each failure makes more such calls. An open loop that it could have served fell into the bad state, at a fifth of the closed loop's rate.

| what made calls run alone, or batches meet | what was done |
| --- | --- |
| One failed batch sent all calls back to their hosts. | Only the oldest went, and then twice as many each time. That was not enough. |
| Calls that had queued before the rota opened were older than its batches. | They were recalled into it. |
| A repeated order saw its twin's speculative write, wrote nothing, and so forgot its keys. | It kept its earlier plan. |
| A worker that was busy with first attempts missed a batch's deadline, which bars its calls from batches. | A longer deadline made 62 a second, and fewer credits for waiting calls 100. |
| Gateways chose different keys. | They kept decaying counts. One still stayed on another key under overload. |

Making a batch count as a second older gave 307 a second on 8 cores, but a call that ran alone then waited for that second.

Even the good state is bound by the worker. A turn of 32 orders took about 50 ms on 32 cores, of which the bodies took 37, since those that share a SKU run one after another.

With the rota, seed 297 of `--hand-backs` failed the check `consistent`, and 5,999 other seeds passed. An attempt was shown a count that two members of a refused batch had changed. The count was right, but the answer
names only the last of them, so the checker probably could not explain it. That was not confirmed.

A second try should use one fixed key for the turns, keep slow calls in the rota, and hold back new calls while it is long. Time it in an open loop first.

## `dispatch --real`

Nothing was changed for it. These runs had 32 cores and 2,400 worker processes, and were offered 50,000 a second.

| | worst p99, ms | slowest write of the setting, ms |
| --- | --- | --- |
| as it is | 63, 531 and, traced, 117 | 37, 100 and 80 |
| if a contended node's loop does not spin | 59 | 40 |

So that spinning, which [was suspected](cost-of-0.5.md#the-cliffs-on-32-cores), does not explain the usual tail. One run without it cannot show whether it causes the worst ones. In the trace a write took about 35 ms from its first read. Then about 2,200 calls were refused within 40 ms,
and their processes fetched the new value. For the next 200 ms the slowest reads took 60 to 160 ms, where 20 was usual. A refusal that carried the value would save each process a round.
Offered 70,000, it fell to 34,600, with 13 s of CPU stolen.

## PostgreSQL

`lab/bench/python/on_postgres.py` ran PostgreSQL 18.6, with two standbys of which either had to flush. It alternated with `orders --partition --only` on 3 nodes, on 8 cores of the busy machine, for 3 s.
Tessel's build had both of those rules, and the rota too, which such runs have no use for. Its Python package was a build with assertions.

| orders a second; their p99 in ms | PostgreSQL, 8 orders open | Tessel, 128 open |
| --- | --- | --- |
| Rust | 1,565; 22 and 596\*; 78 and 1,039\*; 35 | 2,367; 159 and 2,475; 145 and 2,150; 215 |
| Python | 912; 39 and 942; 44 and 1,016; 37 | 1,544; 228 and 1,176; 333 and 1,375; 274 |

\* 15.6 and 5.5 s of CPU were stolen. No other run lost over 1.1 s.

So Tessel had about one and a half times PostgreSQL's best rate, and **missed the target of twice.** Offered 1,300 a second in Rust, its p99 was 38 ms. Offered 1,650 it was 88, and another such run,
with 8 s stolen, fell behind and failed a check. PostgreSQL has a cliff of its own, since orders queue for the busiest rows. With 16 open it made 620 a second from Rust. With the benchmark's 128 it made 479, and 434 from Python, with a p99 of 2.7 s.
It was not run on 32 cores.
