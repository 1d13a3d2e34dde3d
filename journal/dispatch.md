# Making dispatch faster

Each step below began with a profile or a trace. Final figures are in [docs/performance.md](../docs/performance.md).
The first and largest step has [its own page](exact-reads.md).

## Where the time goes

On 20 virtual machines of 4 cores at the target's load for each (300 worker processes, 2,500 calls a second), the
workers took 19 to 28% of the CPU, the node 11 to 15%, and the network's tunnel 7 to 10%. With the same workers as
tasks in one process they took 9%, and the p99 fell from 113 ms to 36. Waking a cold process costs about 80 µs there,
several times what it then does. So the thing to count is **wakeups of workers**, more than packets or instructions.

Those machines also set a floor. At a twenty-fifth of the load the p99 of a transfer was already 28 ms, and of a pick,
which is one replicated commit on the worker's own machine, 12 ms.

## What was changed

| change | why | what was seen |
| --- | --- | --- |
| `TCounter::deduct` | `take` costs a round trip to learn what the commit checks anyway | one round trip less in 55% of calls; `--ask-first` measures the difference |
| a wake carries its answers ([parking.md](parking.md)) | a parked claim took five round trips | three |
| a worker drops its timer when nothing is awaited | in a trace of one worker, 9 of about 22 wakeups were timers that had nothing to do | not timed alone |
| the keeper thread rests after four quick bodies | it ticked at 50 Hz in every worker that took from a bag | 1 to 3% of a machine's CPU before |
| a commit needs an empty bag only to be empty, not unchanged; a second attempt takes no turn on "empty" | claims that lost went on to block every put; the slowest submits were all waiting behind such turns | see below |
| acknowledgements ride on the next entry | each decision and each batch of forgetting had a flush and four packets to itself | not timed alone |
| a busy node looks for work for 300 µs before it sleeps | waking it costs about 100 µs a hop | `transfer` 2,880 to 3,222 → 3,586 to 3,955; dispatch at 60,000 a second kept up in 3 runs of 3, against 0 of 3; node CPU a commit up to 36% higher |
| `mimalloc`, without huge pages | the system's allocator was 12% of a node's samples | about 4%; a worker is 1.2 MiB, not the 4 MiB feared |
| a benchmark's workers run at a lower priority than its nodes | 1,200 runnable workers left eight nodes 9% of two cores, and nothing committed | p99 at 25,000 a second 62 ms → 8 ms |

With 4 nodes and 1,200 workers on 20 cores and the log in memory, the p99 of a submit was 9.5 ms at 25,000 a second
before the change to empty bags and the looking for work, and 3.6 ms at 35,000 after both.

## Overload

Offered 150,000 calls a second, three nodes on two cores that could do 41,000 did under 3,000, and often none. Tens of
thousands of requests were in flight, each took longer than the timeouts, and the repeats, fences and workers hanging up
on their nodes were all extra load. Now each gateway has a window of new requests for each host, and the rest wait
(`gateway/admission.rs`). One run of each, second by second:

| new requests in flight at a host | commits a second |
| --- | --- |
| any number | 0 to 4,040 |
| 1,536 | 37,408, falling to 3,033 |
| 768 | 27,848, falling to 12,452 |
| 384 (kept) | 28,247 to 42,223 over three runs, each steady |

Counting the calls that wait for turns against the window made no clear difference, and would let one hot variable hold
up its whole host, so they are not counted.

That window was fixed, at no less than 64 for each gateway. It was too small for one hot counter (108,462 a second, against
142,592 with none), and with 80 gateways it came to 5,120, and they collapsed. Now a gateway's share is the 384 divided among
them, and it earns more while answers take under 40 ms (`gateway/window.rs`). It never falls below its share, as a rule that
went by delay alone would on a slow disk, where fewer requests are no quicker.

Overload still ended in collapse, more slowly: from 103,000 a second to 25,000 in 14 s, with a quarter of the cores idle. That
was a line on the busiest bins, and is in [exact-reads.md](exact-reads.md#under-overload).

A third collapse came when the nodes themselves were short of CPU: from about 100,000 a second to under 20,000 within 25 s. A
sample of requests showed some 100 looks a second coming back for turns on the busiest bins. Each had every change refused, and a
refusal is a quick answer, so it let the next new call in. Its rerun was not subject to admission, and tens of thousands of
reruns stood in line. Now a host with over 128 of a gateway's reruns in its lines has a window of four. One connection counts for
eight at most, so it cannot do that alone; a variable that is hot for many does narrow its host's window for everyone on their
nodes. Offered 240,000 with the nodes starved on purpose, the old code sank to 19,000 a second in 22 s. In two runs beside it the
new one dipped to about 50,000, and ended at 127,000 and 165,000.

Two guesses were wrong. The gateway went through all its calls once for each silent worker; mending that changed nothing. It also
took workers for silent when it was only late in reading them, and sent back up to 70,000 queries a second. Excusing them ended
that, with or without more time for reading, and the collapse was as deep, so it was not kept.

## The tail was the scheduler

With 2,400 workers on 32 cores the tail was blamed on flushes, and on our own snapshots. So every append, flush and turn over 4 ms
was logged. Slow appends did not follow the snapshots, and with the log in memory an overloaded run was as bad. But the event loops
waited for a core for a quarter of their time and the ringers for more, with a sixth of the machine idle. Seventy-five runnable
workers at niceness 10 outweigh a node eight times over, so a backlog starved the very threads that could clear it.

One run each, offered 130,000 a second, on a virtual machine that was losing 7 to 17% of its time to its host:

| | committed | event loops waiting for a core, in cores |
| --- | ---: | ---: |
| workers at niceness 10 | 91,752 | 2.0 |
| at 19 | 111,028 | 1.9 |
| in `SCHED_BATCH`, or with slices of 20 ms | 101,631 and 96,892 | 2.5 and 3.5 |
| short slices for the node's threads | 98,067 | 2.9 |
| the node does not linger, or does not yield as it does | 95,795 and 111,572 | 3.9 and 2.0 |
| **workers in `SCHED_IDLE`** (kept, for crowds) | 127,848 | 0.9 |
| nodes on 12 cores and workers on 20 | 130,164 | 1.3 |

`SCHED_IDLE` is only safe where the nodes leave most cores free. With 80 nodes and 2,400 processes on 32 cores, and eight nodes stopped
briefly as they started, two runs had a p99 of 3.3 and 2.3 s and 207 and 118 late wakes. Between them, two at niceness 10 had 84 and 66 ms
and none. By the kernel's own count, every late worker had been ready to run, and waiting for a core, for longer than it was late.

Near the limit a tenth less CPU is half the tail. At 120,000 a second, one unit of fat link-time optimisation took the worst p99
from 300, 42 and 39 ms to 37, 23 and 18, in three pairs of runs. It is now the `production` profile. Running all the workers at one
address (`setarch -R`) saved about 5% more CPU, and is not used: the benchmark should not need a defence switched off. At 180,000 a
second, making the loop nap for 0.5 or 1 ms between turns, or the log between flushes, gained nothing that could be told from noise.

## A bag whose items are all out

`hot --kind bag` had two speeds. Once 2,500 takers had caught up with the putters, each request went through every lent item twice,
and the host stayed too slow for the putters to get ahead again. It now remembers that all are lent, and looks for a younger borrower
among the latest eight. In three alternating pairs of runs that was 17,000 to 24,000 commits a second before, and 134,000 to 202,000 after.

## Fewer wakes

Five commits woke workers 11.25 times: three timers, three answers, a quarter of a confirmation, and five for each job (the
wake, the claim's commit, the pick's read, its commit, and "empty").

**A session recalls its own last write** (`worker/recall.rs`), so the pick does not ask for the job that its claim has just
recorded. Wakes a commit in a closed loop went from 1.95 to 1.78. The answer can be out of date, and though the commit would
catch that, a body should seldom see it. So it is used only within 250 µs, and only for a key that has three times been found
unchanged. An attempt that would park on it confirms it first, or it could be woken by a change from before its call.

Showing a body a *presumed* "empty" would have saved another wake, but a state that never was. It was not built.

**Takers wait at the host.** At 80,000 a second the p99 of a move was 11 ms, but of a submit 47 and of a claim 55. A trace of
each call's attempts showed three causes, all from a worker's queue being busy: nearly always it holds an item that is on loan.

| what happened | now |
| --- | --- |
| a woken taker's ticket was as old as its park, so it took the loan of one that was about to commit | it ranks from its wake |
| a taker that went past its empty queue to the overflow lost to the next put, and in the end took turns that held up every put | puts wait for that one commit (`keep_empty`) |
| a guess that met only lent items went unanswered, and by the time it was asked again the first answer was stale | the whole query waits, up to 90 ms, and is answered from one state |

The first two brought the p99s to 23 and 33 ms. With the third, at 55,000 a second in a slower build, a submit's p99 was that of
a move (4 ms), and a claim's 6. An item that goes to a taker in line is no longer offered to a parked one, so under load few park
at all: wakes a commit in a closed loop fell from 1.97 to between 1.2 and 1.35.

## Why `deduct` is not simply what `take` does

A `take` that returned without asking would let a body go on as if there were enough when there never had been, and
no body may see such a state. Caching a lower bound for a whole array at the gateway would keep that promise, but it
saves only the hop between machines and not the worker's wakeup, and a park would need a version that no one had read.
It was not built. `deduct` says in its contract that it tells a first attempt nothing.

## Wrong guesses

- Checking a local node for a stall after 500 ms rather than 100 would have saved the same timers. It also makes a
  paused node cost its workers 400 ms more, which the tests rightly refused.
- Letting *any* edit that no reply waits for ride on a later entry left copies unequal for too long, and the simulator
  failed 81 seeds of 3,000. Only acknowledgements wait now.
- Raising the workers' niceness on the real machines changed little (p99 132 ms → 113). There the node is not starved.

## What is left

Workers now reach their node through [shared memory](lanes.md), and a node's own code is [cheaper](node-cost.md). Over half of
the CPU is still the workers', and most of that is the cost of running code just after a change of process.
