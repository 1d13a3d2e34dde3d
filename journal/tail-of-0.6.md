# The tail at full size, in 0.5 and 0.6

**The problem.** On 80 machines, 0.5 held 200,000 calls a second with a third of each machine idle. But a typical transfer took 2.5 times a bare commit, and a few machines that lost CPU set everyone's p99.
Most of those kept their leads. Two changes bear on that: [evidence of slowness](evidence-of-slowness.md), and [no pace on a machine with one node](hops.md#what-was-tried).

## Method

One set of 80 virtual machines of 4 cores ran `0baedef0` and `fc06d423` in turn, three times each. Each machine had one node and 300 unrelated workers, with 30 million bins, TLS and plain release builds.
Each run had a fresh cluster and seed, and was offered 200,000 a second for 30 s. A further machine ran the controller. The network is a tunnel on the machines' own cores, and their hosts take CPU from them, which is called *stolen*.
Every run committed 199,900 to 200,200 a second, with exact answers and no late wakeup.

**The limit** is a *bare commit*: only the packets and flushes of a transfer, made on the same machines beside the load. On the idle machines its median was 6 to 9 ms, and its p99 24 to 60.

## Where the time goes

Each cell has the three runs, in order.

| | 0.5 | 0.6 |
| --- | --- | --- |
| stolen from the mean machine, in cores | 0.28, 0.30, 0.38 | 0.31, 0.41, 0.41 |
| **the limit:** a bare commit's median, ms | 11.1, 11.5, 14.4 | 12.3, 15.3, 14.6 |
| and its p99 | 102, 134, 349 | 97, 536, 269 |
| a transfer's median | 28.3, 28.7, 37.1 | **24.2, 26.9, 25.3** |
| and its p99 | 295, 282, 334 | **176, 203, 164** |
| a move's median | 15.6, 15.0, 17.5 | 13.2, 14.2, 14.5 |
| and its p99 | 116, 137, 181 | 90, 149, 130 |
| a look's median | 20.9, 20.8, 26.4 | 17.4, 19.5, 18.9 |
| and its p99 | 221, 248, 296 | 180, 245, 206 |
| the longest call, s | 4.3, 3.2, 3.0 | 3.3, 1.7, 1.7 |
| the p99 of the middle machine's calls, ms | 131, 140, 152 | 99, 100, 78 |
| of the machine at 90% | 159, 167, 195 | 128, 150, 112 |
| of the last | 436, 656, 1,009 | 329, 650, 548 |
| starting all the workers, s | 5.1, 5.1, 7.9 | 4.3, 8.0, 8.1 |
| from the load's end until the last call had ended, s | 0.19, 0.49, 0.33 | 0.09, 0.32, 0.13 |
| leads moved | 1, 4, 2 | 27, 30, 24 |
| µs a commit in nodes | 214, 213, 213 | 244, 240, 238 |
| and in workers | 186, 189, 193 | 198, 203, 202 |

The load is one phase, which all machines end together, so the machines are ranked by their p99s. These are means over the three runs.

| | 0.5, up to the 90% | its last 10% | 0.6, up to the 90% | its last 10% |
| --- | ---: | ---: | ---: | ---: |
| cores computing, in programs | 0.76 | 0.65 | 0.81 | 0.58 |
| in the kernel, mostly sending | 1.36 | 1.09 | 1.43 | 1.02 |
| waiting for the disk | 0.13 | 0.13 | 0.14 | 0.13 |
| idle | 1.50 | 0.74 | 1.30 | 0.90 |
| stolen | 0.20 | **1.37** | 0.27 | **1.34** |
| the share of time in which the loop ran, and waited for a core | 0.46, 0.18 | 0.42, 0.28 | 0.52, 0.25 | 0.40, 0.28 |

| a call's mean ms, in each ten seconds | 0.5 | 0.6 |
| --- | --- | --- |
| in admission | 0.8 to 3.7 | 0.2 to 1.4 |
| in reads | 1.7 to 3.3 | 1.4 to 2.5 |
| for locks | up to 0.1 | up to 0.3 |
| in its commit | 20 to 28 | 16 to 22 |

**The machines mostly waited for each other, and the last ones were those that had lost CPU.** In 0.6 most of those gave up their leads, and their own workers were still slow.

## The targets

| | 0.5 | 0.6 | target |
| --- | --- | --- | --- |
| a transfer's median, over a bare commit's | 2.5, 2.5, 2.6 | 2.0, 1.8, 1.7 | 1.5: **missed** |
| the worst kind's p99, over a bare commit's | 2.9, 2.1, 1.0 | 1.9, 0.5, 0.8 | 0.5: **missed** in two runs of three |
| machines that lost over a core on average | 18 | 25 | |
| of those, how many led nothing within 6 s of the load's start | 3 | 14 | all, within 3 s: **missed** |
| and how many led throughout | 11 | 5 | |
| the share of the run for which they led | 0.91, 0.55, 0.80 | 0.55, 0.36, 0.35 | |

A bare commit's p99 varied fivefold, with the one slowest machine, so the second row says less than the p99s themselves. Steal comes and goes within a run, so the times in the fourth row are upper bounds.

**Each change's own gain.** Without the pace, a transfer's median fell by 5% and a move's by 12%, [in one run that switched each second](hops.md#what-was-tried). That costs the extra CPU above.
The rest is put down to moving leads, which was not run alone. On another, noisier set of 80 machines, with 8 million bins and less optimised builds, the two changes together gave these medians and p99s of a transfer:

| | first pair | second pair |
| --- | --- | --- |
| `7f84d3fe` | 76, 2,152 (0.66 stolen) | 65, 747 (0.65) |
| with both, at `c9ee5b02` | 34, 150 (0.48) | 49, 312 (0.71) |

## A power loss

In a fourth run of 0.6, of 45 s, the busiest machine was cut off and lost its power, and came back 17 s later. Its workers ran on its neighbour. Every answer was right.
The failover took 364 ms, and other calls' p99 was 208 ms meanwhile, against 168 in the run's middle second.
**Seven wakeups took over a second, and up to 1.3 s, so the run failed.** All were on that neighbour, in the second of the fault, and each worker had lacked a core. An earlier run of 0.5 on other machines had 190, of up to 2.3 s.

## What stands in the way

- **A slow machine's own workers.** Each machine has 1.25% of the calls, so one that loses two cores sets the p99 whoever leads. [Another gateway would gain little](evidence-of-slowness.md#not-built-moving-a-slow-machines-workers).
- **Replicas are neighbours, and so are slow machines.** A host is quick only if its leader and one follower are, and a lead needs a much quicker follower to go to. Only moving replicas would mend that.
- **Loops are near their limit.** One runs for half of the time and waits for a core for another quarter, so losing one core saturates it. A build with a profile needs about a quarter less CPU, and was not run here.
- **Leads go back too soon to machines that are slow only while they lead.** In each run two to five left a second time, 4 to 12 s after they had returned.
- **Held votes and full windows** cost a typical transfer about 12% and 8%. [Each has a price](hops.md#what-was-tried).
