# What a node costs when there is little to do

Every figure here is from a virtual machine that was busy with other work, often with several times as many threads ready as it has
cores. Counts of packets and messages can be trusted. CPU times are high, and latencies say little.

## Spinning

**The problem.** On a machine of eight cores or more, an event loop kept looking for work for 300 µs before it slept, for as long
as its sleeps were shorter than that. A commit is a burst of such short sleeps, so even a quiet node spun. The target is a quarter
of a core at 500 calls a second.

Three nodes, 1,500 calls a second in all, two runs of 3 s each:

| | cores a node | median, ms |
| --- | --- | --- |
| spinning for 300 µs | 0.60 and 0.34 | 1.1 and 2.8 |
| never spinning | 0.35 and 0.28 | 1.5 and 3.5 |
| never spinning, and turns at least 300 µs apart | 0.28 and 0.25 | 2.8 and 2.3, beside 1.8 and 1.2 without |

With later changes to replication, a node took 0.32 and 0.30 of a core, where `c7ac247` took 0.70 and 0.59 in the same minute.
**That still misses the target.** What is left is about 3,500 wakeups of the loop and 1,300 flushes a second. Two thirds of the loop's
time is in the kernel, and the log's thread takes 0.12 of a core. Only fewer entries for each commit, or a later answer, would cut those.

**Never spinning was a wrong guess.** With 6 nodes, 1,800 unrelated worker processes and 50,000 calls a second, one binary had a median of 57 and 83 ms
without spinning, and of 3.3 and 2.6 with it, in alternating runs. Runs of that size varied tenfold on this machine: a later build that never
spun had from 2.6 ms to seconds, and `c7ac247`, which spins, from 8.7 to 496. None had a p99 within 20 ms.

**The choice** is that a loop spins only while it has worked for over a third of the last 50 ms. A quiet node's loop works for about a fifth.
That rule has not been timed.

## Work that grew with the cluster

**The problem.** Among 1,000 nodes the first machine was 90% busy with no load. Apart from reclaiming, these went through one place:

| what | before | now |
| --- | --- | --- |
| the roll call | every member, every 3 s | 80 at a time, and anyone who has missed a call |
| a new map | the directory's leader sent it to everyone, and so did a node that joined | each node passes it to four others |
| a gateway that has lost a host | asked the directory's three replicas for the map | asks four members, different ones each time |
| `scripts/fleet` | every node's seeds were the first machines' nodes | they are the next machines' |
| a benchmark's relays | each sent place 0 twenty messages a second | together they send about 200, or 800 among 1,000 machines |

The last two were found by reading, and their effect has not been measured. On 250 machines the relays alone sent place 0 5,000 messages a second.

With no load and no trace, the packets that a real node sends in a second, and the messages that a simulated one sends and receives:

| nodes | median, real | busiest, before | busiest, now | median, simulated | busiest, simulated |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 20 | 118 | 131 | 127 | 162 | 247 |
| 80 | 118 | 171 | 167 | 162 | 267 |
| 300 | 112 | 358 | 160 | 162 | 291 |
| 1,000 | | | | 162 | 296 |

An idle node took 0.5 to 0.7% of a core at the median, and the busiest of 300 took 0.9%. The busiest leads the directory, so it also
has a second host's heartbeats. `lab/sim/tests/scale.rs` prints the simulated figures.

**The price** of calling the roll in turns is that a cluster of 1,000 may take 78 s to find a node absent, and not 45. The other design
was for each node to watch its neighbour and report only silence. That would keep the 45 s, but it needs a new message, and a
second way for the controller to learn that it is the one that is cut off. It was not built.

## A large machine

One loop cannot use a large machine, so `tessel node --nodes auto` runs a node for every four cores.

- **Processes, not threads.** A node reports its process's CPU and memory, and counts on its process's limit on open files. One that
  crashes should not take its siblings with it.
- **One port that all share** (`SO_REUSEPORT`), beside each node's own. The kernel deals the callers out, and skips a node that has died.
  The other way was for one node to redirect workers, which would have made that node special and changed every client's handshake.
  The cost is that the deal is random, and that workers do not move back to a node that has been restarted.
