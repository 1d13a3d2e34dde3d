# Reaching a worker on the same machine

## The problem

With 2,400 worker processes a commit cost about 200 µs in the workers and 100 µs in the nodes. The target of 200,000 a
second on 32 cores leaves 160 for both. A third of the busiest node's event loop went on workers' sockets, and in a profile
31% of a node was one kernel function: the one in which a virtual machine sends an interrupt to an idle core.

Figures on this page are single runs with 6 nodes and 1,800 workers on 24 cores, of a virtual machine that was also
compiling. The same binary gave twice as much when its host was quiet, so compare only within a table.
[docs/performance.md](../docs/performance.md) has the proper comparison.

## What the machine allows

A program of thirty lines woke 1,800 processes at random, and they did nothing.

| µs for one wake | the woken | the waker | reading the answer |
| --- | --- | --- | --- |
| Unix socket, 100,000 a second | 20.7 | 13.7 | 2.6 |
| eventfd | 16.7 | 14.1 | |
| Unix socket, 400,000 a second | 15.6 | 8.2 | 2.6 |
| eventfd | 11.2 | 8.6 | |

So most of what the loop spent was the wake itself, which no transport avoids. It could only be moved to another thread.

## Options

- **A thread that owns the workers' sockets.** Every request would cross threads twice, which on a machine of four cores is
  two more wakes a round trip. Not built.
- **A thread that only writes.** It needs partial writes handed back, in order. Not built.
- **Shared memory** (`tessel-shm`, kept). The loop copies a response into a ring, so all that is left to hand over is a
  bell, which has no order and cannot fail. A worker's request needs no system call unless the node is asleep.

| | closed loop | offered 60,000: worst p99 | event loops, µs a commit | workers |
| --- | --- | --- | --- | --- |
| sockets | 85,052 | 61 ms | 60 | 143 |
| lanes and a ringer | 107,846 | 6.1 ms | 44, and 11 in the ringer | 111 |

The second row also has the link's task poll less, and the benchmark's claims in a task of their own.

The ringer is used only for three bells or more, and only with eight cores or more. The same goes for the 300 µs that a busy
loop lingers before it sleeps: on machines of four cores that was a third of a node's CPU, and gained nothing.

It costs a second descriptor in the node and three more in the worker, 64 KiB of shared memory ([now up to 512](bugs/large-commits-on-starved-cores.md)), and the project's only
`unsafe` module of any size. Where one of those is short, the worker is served on its socket as before.

## The watchdog

A worker that was only parked never noticed that its own node had been paused, and pinging would have woken 24,000
processes three times a second. Now the node keeps putting off one timer, on which all its workers wait. Requests lost their
100 ms timers too.

A stall is held against the node until it answers a ping, and not merely until it next says something. It may have stalled
again before it could put the timer off, and a timer that no one has reset goes off only once.

## What a wake costs a worker

The bare wake is 11 to 17 µs, and ours was 40 to 57. A worker that never sleeps needs only 10 for the same round.

- **Wrong guess: cold data.** With 192 workers and not 1,800 a wake cost the same. So it did with each pinned to a core, and
  with the system's allocator.
- **It is cold code.** After a change of process every jump is mispredicted and every page missing from the TLB. A chain of
  1,500 jumps added 9 µs to a wake when packed into 47 pages, 22 µs over 400 and 75 µs over 1,500. Built with no link-time
  optimisation, a worker took 200 µs a commit and not 150.
- One unit of fat link-time optimisation at a fixed address took it from 195 to 152, and code in huge pages on to 140. But on
  an idle machine the closed loop gained 4, 10 and 8% in three noisy runs, and the build took 6 minutes and not 2. The optimisation
  [was later kept](dispatch.md#the-tail-was-the-scheduler) as a profile of its own; the fixed address and the huge pages were not.

What was left was to wake workers less often: see [dispatch.md](dispatch.md#fewer-wakes).
