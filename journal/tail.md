# The tail

## The problem

At 200,000 a second on 80 machines of 4 cores, the worst kind's p99 was seven times that of a *bare commit*: a transfer's packets and flushes, with no other work. `look` was the slowest kind.

## A read-only transaction in one round trip

A `look` read its bins, ran its body, and then asked the host to confirm the answer. The host could confirm as it reads, but that delays the answer by a round of replication, which a transaction that goes on to write should not pay.
The worker cannot know which it has until the body has run. So it remembers, for each type of body, whether the last call only read. Sending the answer and the confirmation separately needs no guess, but costs a packet on every first read.

A reader of a busy counter still waits for the transfers that have voted on it. Asking their coordinators whether they have decided would be quicker, but it is not safe: of two undecided transfers, the reader could then
see the later and miss the earlier.

## What each change gave

One set of 80 machines, with TLS, 24,000 unrelated worker processes and 200,000 a second for 20 s. Each row is one run. The new build also has [a spare follower and commits on any two disks](quorum.md), and nodes that do not spin.

| | bare commit's p99, ms | worst kind's p99 | `look`'s p50 and p99 | claims' p99 | packets a commit |
| --- | ---: | ---: | ---: | ---: | ---: |
| `c7ac247` | | 43.5 | 10.5, 43.5 | 35.9 | 18.0 |
| the new build | 9.2 | 27.8 | 6.7, 26.0 | 29.7 | 14.1 |
| with no spare follower | 10.4 | 33.7 | 6.5, 31.5 | 37.2 | 15.2 |
| with TCP's acknowledgements not delayed | 10.4 | 31.0 | 6.8, 28.8 | 34.3 | 16.5 |

The packets are TCP segments by the kernel's counters, and include those of the tunnel that is these machines' network. In a closed loop for 12 s, `c7ac247` did 368,000 a second and the new build 446,000.
The tunnel then took about 1.3 of each machine's 4 cores, and the node 0.6.

## A second set of machines, and reference lists

The second set was noisier, with a bare commit's p99 of 13 to 15 ms. The builds there had [reference lists](reclaiming.md) in place of the trace.

| 200,000 a second | seconds | worst kind's p99, ms | packets a commit |
| --- | ---: | ---: | ---: |
| `c7ac247` | 20 | 69 | 17.2 |
| with reference lists | 30 | 79 | 13.4 |
| and with a target of 10 ms, and a wait for each first enrolment | 40 | 157 | 14.5 |

So **the gain of the first set did not hold.** The last run had two bursts about 22 s apart, with p99s of 1,244 and 542 ms, and one lead moved. That is the pace of collections, which is a suspicion and no more.
Every worker of `dispatch` holds handles on every host, so it is enrolled at every host: 1.9 million enrolments, each of which every collection asks about. That grows as workers times hosts, and is the first thing to look at.

Without the tunnel's own segments, one machine sent 49,000 packets in 5 s where `c7ac247` sent 69,000. That is 71%, against a target of two thirds.

## A third set, with sponsors

This set was noisier again: its host took a fifth of a core from the median machine, and up to two cores from the worst. The build was `6db8771`, with [sponsors](sponsors.md). Each row is one run, with TLS and unrelated workers.

| 200,000 a second | seconds | bare commit's p99, ms | worst kind's p99 | claims' p99 | packets a commit |
| --- | ---: | ---: | ---: | ---: | ---: |
| `c7ac247` | 20 | | 133 | 85 | 16.8 |
| new | 180 | 21.8 | 87 | 75 | 13.5 |
| with one slow disk, and two machines at half their CPU | 40 | | 58 | 51 | 13.7 |
| with a power loss | 30 | 16.7 | 136 | 319 | 13.6 |

So the tail is four times the floor, and the packets are 81% of the old. In a closed loop the new build did 429,000 a second and the old 369,000. Failover took 290 ms, and bystanders had a p99 of 113 ms meanwhile.
The long run had four bursts of 0.8 to 1.9 s, at no regular interval, which looked like [one gateway falling behind](overload.md#twice-the-capacity-on-80-machines).
Every machine also retransmitted 39 segments a second, where the old build had none. Probes for a lost tail, set off by the delayed acknowledgements, are a guess.

A fourth set was quieter, and ran `7ec88c0`, in which that gateway's window is no longer starved. In three minutes at 200,000 a second it had no burst, and no lead moved. The worst kind's p99 was 48.4 ms, and a bare commit's 16.5: 2.9 times. A commit took 13.9 packets.
The old build was not run there, so the quieter machines may be the whole reason.

## 1,000 nodes on 250 machines

One run of `d97899a`, on machines of 2 cores, with TLS and 24,000 workers. **It was cut short after 71 of its 180 s, so no check was reached,** and these are only the live counts.

- With no load, the median machine sent 240 packets a second and the first 413. Its four nodes used 0.03 of a core, and at most 0.05.
- The workers took 100 s to start, against 2 to 4 s among 80 nodes, and 128 leads were given away meanwhile. That was not profiled. Each opens handles on 1,000 hosts.
- It then kept up with 100,000 a second, where `c7ac247` committed almost nothing. Each second's p99 was 120 to 230 ms. The median machine had 1.43 cores busy, of which the tunnel took 0.59.
- A power loss cost one second at 87,000. After the restart the counts read 92, 54, 38 and 62 thousand, and then 100 again.

## The tail on 32 cores

With 8 nodes and 2,400 unrelated worker processes, one second's p99 was 6 ms and the next one's several hundred. A scratch build recorded each phase of a turn, flush, snapshot and digest that
took over 3 ms, and a script read the kernel's accounts of each thread's wait for a core. Policies were switched every three seconds of one run. The workers ran in `SCHED_IDLE`, on Linux 6.18.

**The tail is workers waiting for a core.** In most bad seconds no turn or flush took over 20 ms. Snapshots ran in good seconds as often as in bad, and unlimited admission changed nothing. There are three causes:

1. **A worker that is queued on a loop's core does not run until the loop sleeps,** and a saturated loop seldom does. Keeping the workers off those cores removed the tail at 80,000 a second, and so did a short sleep after each turn.
2. **The machine is full at 100,000 a second.** Workers took 150 to 170 µs a commit, which is 16 cores, and the nodes took 10. A woken worker then waited 0.6 to 2 ms on average, though 13 to 18% of the CPU was idle. No policy brought that rate within 20 ms.
3. **The virtual machine's host takes CPU.** With 7 to 13% stolen, the mean wait at 80,000 a second rose from under 0.25 ms to over 1.1.

Each figure is one second's p99 in ms. Seconds with over 2% stolen, and the last ones of a run, are left out. There are few, so only large differences count.

| | 80,000 a second | 100,000 a second | flat out, whatever was stolen |
| --- | --- | --- | ---: |
| a turn every 400 µs at most | 58, 53 | 70 to 430 | 131,000 |
| and no limit on admission | 22, 24 | 52 to 285 | 132,000 |
| and the loop rings no bell itself | 17, 48, 10, 30 | 63 to 117 | 122,000 |
| and a sleep of 60 µs after every turn | 11, 12 | 49 to 335 | 115,000 |
| a turn every 1,000 µs at most | 31, 11 | 29 to 254 | 112,000 |
| **every 800 µs, with that sleep and no bells** (kept) | 11, 10, 10, 9 | 42 to 164 | 127,000 |
| each loop pinned to a core that nothing else uses | 9, 8 | 46, 73 | 150,000 |

Before the loop was paced, these were tried at 72,000 and 89,000 a second, and none did better: workers in `SCHED_BATCH` or at niceness 10, nodes at niceness -15 or in `SCHED_RR`, and slices of 100 µs for the node's threads.
With the data folders in memory, `8085630d` had 22 to 38 ms at 100,000 a second, against over 100 on the disk. Its loops then never waited for a core, where they otherwise did for a tenth of the time. That is not explained.

### As a node is killed

Two waits were removed. Requests that the dead node held kept the admission budget until the next sweep, and the commits that it was coordinating kept their intents for two timeouts.
**The bystanders' p99 did not improve:** at 60,000 a second it was 73 ms before, and 63 and 652 after, with failovers of 73 to 82 ms. The worse run is not explained.
The likely floor is the failover itself, since a `look` at a busy bin must wait for an undecided transfer to the lost host, and looks are 5% of the calls.
