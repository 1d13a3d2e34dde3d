# Scale: tens of machines, and a thousand nodes

What broke or cost more when `dispatch` left one machine. Unless it says otherwise, a run gives each machine
its share of the target's load (300 worker processes and 2,500 calls a second), lasts 7 to 30 s, and was made once. The machines
are virtual, with 4 cores, and their network is a tunnel that runs on those cores. Their speed varies from hour to hour.

## The floor

A nearly idle cluster had once given a p99 of 28 ms. A bare TCP ping-pong and a bare `fdatasync` ran beside the
load, on every machine, to see how much of that is the machines'.

| in ms, p50 and p99 | round trip | flush | cores lost to other tenants | `dispatch`, worst kind's p99 |
| --- | --- | --- | --- | --- |
| 6 machines, nothing running | 1.9, 4.5 | 0.8, 1.8 | | |
| 6, at a twenty-fifth of the load | 1.4, 3.7 | 0.5, 1.3 | 0.03 | 11 |
| 6, at the full load | 1.2, 4.1 | 0.5, 2.9 | 0.07 | 15 to 17 in five runs |
| the same, the worst machine of a sixth run | 2.6, 8.7 | 1.1, 5.8 | 1.0 | 61 |
| 80, at a quarter: the median machine | 1.5, 8.3 | 0.5, 2.7 | 0.04 | 56 |
| the same: the worst of each figure | 7.4, 26 | 4.3, 28 | 2.2 | |

A commit on another machine takes two round trips and a flush. Among 70 or 80 machines, some lost half their cores in
every run, and one machine in 80 has a part in 7% of the transfers. Their bare round trip alone has a p99 over 20 ms, and
**no run on that many came under 56**, even at a quarter of the load. The 28 ms did not come back on 6 machines.

## Where the CPU goes

At `9a3132d`, in cores of a machine's four:

| | 6 machines, full load | 80, a quarter | 80, half |
| --- | --- | --- | --- |
| the tunnel, and other processes that carry packets | 0.76 | 0.79 | 0.88 |
| the kernel's own threads: the disk and the tunnel | 0.54 | 0.46 | 0.52 |
| the node's loop | 0.77, of which 0.35 is lingering | 0.68 | 0.71 |
| the log's thread | 0.11 | 0.10 | 0.10 |
| workers | 0.58 | 0.25 | 0.39 |
| packets sent a second | 10,300 | 9,300 | 11,200 |

Packets and flushes cost the machine more than the node's own work does, and they hardly fall with the load, since
less load only means smaller batches. Of those 11,200 packets, 3,300 were between copies, 3,800 were TCP's bare
acknowledgements, 1,300 votes, 900 prepares, 900 decisions, 480 one-host commits and 230 reads and answers. Acknowledged
decisions and forgettings already rode on other packets. The benchmark's own books took 0.02 cores, and 0.2 at place 0.

The tail belongs to the machines of the busy hosts, whose workers claim twice as many jobs. On 24 machines, nearly half of
those workers were waiting for a core at any moment.

## The collapse

80 machines formed a cluster in a second, and 24,000 workers connected in two more.

| `9a3132d`, offered a second | committed | p50 | worst kind's p99 | |
| --- | --- | --- | --- | --- |
| 50,000 | 49,964 | 5.7 ms | 56 ms | |
| 100,000 | 100,073 | 6.9 ms | 70 ms | |
| 100,000, and the busiest machine loses power | 100,047 | 6.7 ms | 224 ms | nothing lost; back in 255 ms; bystanders' p99 90 ms |
| 200,000 | **175,000, falling to 63,000** | | 20 s | stopped before its answers were checked |

In the third run the dead machine's workers ran on its neighbour, and each second's p99 was 100 to 220 ms before the loss.
Later, with workers in shared memory and windows that adapt, 70 machines kept up with 175,000 a second for five seconds,
until the first trace. Counting messages by kind, and which of them began a packet, showed four things feeding each other.

1. **Marks.** Each slice of marking sent what it had found, and a node's 300 workers hold the same 1,260 references.
   That was up to 4,400 packets a second from each node, for most of a trace's period.
2. **Turns on busy counts.** A look waits behind a slow machine's marks, gives up, and comes back with a turn. That refuses
   every transfer, and those took sole turns from their fourth attempt, which refused more.
3. **Probes.** A prepare that was aborted before its flush was answered as if its leader had fallen: 6,500 probes and
   replies a second from each node.
4. **Leases.** Calls that only waited in line were prolonged one by one, up to 11,000 times a second from each node.

## What was tried

| change | measured | |
| --- | --- | --- |
| no lingering on a small machine | node CPU a commit from 354 to 208 µs on 6 machines, and from 312 to 211 on 24; p50 up by 0.4 to 1.5 ms | kept |
| marks leave once all are found, and routes open 8 ms apart | before, a trace stalled 300 nodes on 8 cores for 10 s. With routes paced, 400 nodes on 24 cores had a p99 of 183 ms in that second. With both, 300 had 2 ms and 1,000 had 6 | kept |
| changes to a count share their turns until the eighth attempt | on 70 machines the collapse came 4 s later, together with the next row and the last | kept |
| one entry in flight, not two | on 24 machines 12% fewer packets and 25% fewer writes, with the same p50; p99 48 and 109 ms against 95 and 145 | kept in part |
| a look waits 800 ms, not 250, before it takes a turn | 16 local nodes, all stopped in short spells and one in long: transfers' p99 428 to 446 ms against 920 to 1,687, in three runs each | kept |
| `TCP_QUICKACK` off before each read (03694ef, removed in ee6319f) | no fewer packets on 24 machines, and 4% fewer among 60 local nodes | dropped |
| workers at the lowest priority | p99 97 and 222 ms against 95 and 145 | dropped |
| probing a silent leader alone, before its mirrors | never measured alone | dropped |

One entry in flight makes every commit on a long link wait for the round trip before it. So what was kept spaces small entries
2 ms apart, which should be nearly the same on these machines, and is no change for a full batch. That form is in all the runs [below](#two-hundred-thousand-a-second), but was not compared alone.
On one machine the stricter form cost 0.1 ms at the median, and gave 136,000 transfers a second against 116,000 to 154,000.

Linux acknowledges a second small segment as soon as it is read, whatever `TCP_QUICKACK` says, which is the likely reason
that it did so little. And a leader that has been deposed unawares answers a probe, so asking it alone hides its successor. One
of the simulator's stories stopped showing its bug, and that gave it away.

Not built: letting decisions ride on other packets. It would save about one packet in eight, but marks would last
five times as long, and looks, the slowest kind already, wait for marks.

## Two hundred thousand a second

With those changes 80 machines keep up with the peak; [the figures](first-figures.md#on-real-machines) are with the others. What
that batch of runs taught:

- **Starting is the hardest moment.** While 300 processes start beside it, a node on a slow machine can stall for over half a second. Its
  workers then move to another, as they should, and the benchmark gave up on six runs for it. It now seats them again.
  In the first four seconds of load a machine also sends half as many packets again as later. Slow handshakes [set off probes](cold-start.md).
- **The benchmark starved its own workers.** `SCHED_IDLE` had helped on 32 cores, and was carried to machines of 4. Without it the worst p99 at
  peak was 165 ms and not 898, though on other machines. A run of `cc074f1`, from before it, had given 270.
- **More load is cheaper.** A commit costs the nodes 1,178 µs at 20,000 a second, 205 at 200,000 and 138 at 370,000, as batches fill.
  At the low rate a claim takes 5 attempts, since every parked worker must rerun within a second of any job that passed through its queue.
- **The slowest machines set the tail.** At a tenth of the load the p99 was still 103 ms. Three machines had lost over two of their four
  cores, and a bare round trip from them had a p99 of 40 to 61 ms. Nothing moves a lead away from a machine that is slow but alive, and
  a commit must be on its leader's disk. That is the next thing to try.
- **One very hot bin collapsed it.** That is in [exact-reads.md](exact-reads.md#one-bin-that-everyone-uses). With bars, `--skew global`
  held 165,000 to 188,000 for 15 s and then fell to 107,000, where it had been 1,000. A run at 100,000 kept its rate, but the
  backlog behind the bin grew until a node's loop was always busy and its lead moved. What it was busy with was not profiled.
- **Plain variables do not scale this far.** Their closed loop sinks to 4,000 a second. [plain.md](plain.md) has why, and what was changed since.

Not built: datagrams between nodes. A third of the packets are TCP's bare acknowledgements, and the protocols already survive loss.

## A storm of recoveries

With [reruns held in gaps](exact-reads.md#reruns-came-through-the-gaps), `--skew global` kept its rate, but past capacity the busiest nodes still fell seconds behind.
A node now logs each turn of its loop that takes over 250 ms, with the CPU that it used. On 80 machines, offered 160,000 a second, they took up to 3.3 s, nearly all of it work.

The first guess came from reading: while a gap holds every vote, each change to the count had its whole crowd of waiters tried again. That was
real, and is fixed, but the busiest hosts still stopped after 16 s. A profile of them showed something else.

Once a host is 200 ms behind, every participant of every commit that it has yet to vote on takes it for down, and asked its three copies for help, five times a second. For each such
request the node then probed itself about each of the commit's hosts. So a host that was a little behind was sent many times its load, and its buffers grew.
Half of its time went in page faults, since memory that a virtual machine touches for the first time is very slow there.

Help is now asked once a second for a commit, and a node probes only the copies that it has and is not known to lead.

| 80 machines, 160,000 offered for 20 s, the same seed, one run each on its own machines | done a second, at the end | longest turn | |
| --- | --- | --- | --- |
| before; run twice, once for 15 s | 119,000 and 131,000 | 2.9 and 3.3 s | stopped, undrained, after 80 and 44 s |
| a crowd rests while a gap holds the votes | 112,000 | 0.5 s | stopped, undrained, after 58 s |
| and help is asked seldom | 150,000 | 0.6 s | drained, with no late wake and no error; one lead still moved |

Every participant still makes its own inquiries about a slow commit. Having one go first would cut those fivefold, but a partial decision can leave
any one of them as the only one that is waiting, and P4 leaves it little time to wait its turn.

## A thousand nodes

**On 250 machines of 2 cores it collapsed**; [the figures](first-figures.md#a-thousand-nodes) are with the others. Three things are known.

- **The load is beyond those machines.** At 40,000 a second they had 0.56 of a core idle, and packets and the kernel took most of the rest.
- **Past capacity it does not slow down, but stops.** Round trips pass the times after which requests are repeated and commits recovered, and a machine then sends
  48,000 packets a second in place of 18,000. Admission does not help, since each gateway has a window of 8 at each of 1,000 hosts and never fills one. It needs a limit on
  all that a gateway has in flight, and patience that follows the measured round trip. [Rationing probes and dials](cold-start.md) was not enough. The same happened to 1,001 nodes on 77 machines of 4 cores, and to 1,008 on 12 of 8.
- **The first machines are a hot spot.** At 40,000, after 18 s, machines 0 to 3 and 249 sent three to five times the packets of the rest, and stayed so. The likely cause is that the directory's copies are
  among them: once one of their hosts is silent, every gateway asks those copies for the map ten times a second. That was not traced.

These came earlier:

| | |
| --- | --- |
| 1,000 nodes on 24 cores of one machine | formed in 2 s, or 8 s when a script starts them one by one; an idle node used 1.5% of a core |
| the same, 30 million bins, 200 workers, 2,000 a second | checks passed; worst kind's p99 3.4 ms |
| 12 nodes on 3 machines of 2 cores, each node with 24 workers and 100 a second | checks passed; p99 19 and 33 ms; three quarters busy; an idle node used 0.7 to 0.8% |
| the same with 1 core | checks passed, but no idle time, and a p50 of 81 and 123 ms |

Holds are still marked from every node to every host. Among 1,000 nodes that takes 8 s of each trace's 20, and the links that it
dials stay open. Beyond about 2,000 nodes, marks would have to be gathered up a tree.
