# Checking the promises from outside

The simulator runs the protocol code, but not the sockets, files, threads and library around it.
`tessel torture` runs the shipped binary. [What it checks](../docs/promises.md) is elsewhere; this is why.

## Choices

- **Proxies, not network namespaces.** They need no root, and can drop one message or hold a hang-up back.
  The price is that the kernel acknowledges everything, so TCP's own timeouts are never tried.
- **A preloaded library for clocks.** A time namespace fixes its offset before a process starts, so it
  cannot make a running clock jump.
- **Tallies.** Each task adds to a counter of its own in most commits. That settles the call that a killed
  worker had open, so balances, items and the hot variable are checked exactly, with no "maybe".
- **Lists live for half a second.** Porcupine then sees many small independent histories, not one long one.
- **A wreath has one owner at a time.** So the journals say when it became garbage, with no graph to trace.
  Faults come too close together for reclaiming to be timed between them, so it is timed once they stop.
- **The machine is measured too.** Lateness is put down to it only for as long as a thread that never
  touches Tessel was itself held up, and is still listed.

## What it found

Both were late answers, not wrong ones, and both needed a node that is half reachable.

1. A gateway renewed a call's turns while it waited for a host that it could not hear, so healthy workers
   queued behind it for the whole cut.
2. With only the link between two participants' leaders cut, neither could recover their commit, and its
   marks stayed until the link healed: 2 runs of 16.

## Wrong guesses

- Lone faults first lasted 1.2 to 1.8 s, under the 2 s limit on a call. The first run passed, though a
  one-way cut could block calls from its start to its end. A fault must outlast every limit that it tests.
- That limit first ran from a call's start. At a load average over 100, long transactions that a fault had
  queued up took over 2 s to drain, strictly oldest first. It now restarts when an older one commits.
  With 22 runs at once the same happened on two contended lists, 25 calls deep at about 90 ms each. The
  probes miss such steady slowness, since they catch only stalls.
  Restarting alone would pass a line that moved one place every 1.9 s, so the whole wait is bounded too.
- With three nodes a partition leaves one alone, and its workers were timed as if they were not cut off.

## Can it fail?

Ten safety rules were switched off in the nodes and workers, one at a time, for one 60 s run each on five
nodes. Seven were caught: `SpansOverlap`, `ReadWaitsForIntents`, `Escrow`, `FenceBeforeNo`, `PrepareOnce`,
`RememberForWorker` and `VoteWaitsForDisk`. Bad disks were then aimed at the three copies of one host, and a
third of the list calls at write skew. In two more runs each, `AskBeforeVoting` was caught twice,
`ReadsLeaveIntents` once (by both `adya` and Porcupine) and `ConfirmUsesReadIndex` never. Only the simulator guards that one.

For P5, four flaws were planted, for one run each, and each was caught by `wreaths`. Without
`SilentKeepsHorizon` or `QuietKeepsHolds`, owners found knots missing. A gateway that ignored dropped handles
left 67 knots in memory, and a conductor that ignored deaths left 2,148 undeleted.

## A busy machine

On 32 cores shared with compilers, 20 fresh seeds passed in a row, ten at a time, with 34,000 to 50,000
commits each. A later build, 22 at a time and down to about 19,000 commits, failed 14 runs on time limits;
eight at a time, it passed 12 of 12. That was starvation, and not the system.

| on two cores | commits a run | an uncontended call | most attempts | slowest wake | elections a run | runs that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 3 runs at once | 26,000 to 27,000 | 27 ms | 11 | 694 ms | 65, in the one kept | 1, by 112 ms |
| 6 runs at once | 8,700 to 11,600 | 111 to 121 ms | 8 | 791 ms | 38 to 51 | 6, on time limits |

With every call that slow, a line of 35 is seconds long, and the long transaction's 18 reads in a row alone take most of its
limit. Attempts did not grow, others kept committing, and the slower runs had fewer elections. With no faults, five nodes under
`dispatch` held no election in 10 s beside 8, 40 or 120 busy loops on the same two cores. The probes saw stalls of only 35 to
180 ms, since the scheduler favours a thread that mostly sleeps. We left the limits alone, so give a run some room.

## Holding the cluster overloaded

No run had overloaded the cluster, though P6 says what overload may do. `--overload` adds a flood, which
[lab/TESTING.md](../lab/TESTING.md#tessel-torture) describes.

- **A fixed backlog, not a fixed rate.** An open loop at four times the capacity would leave millions of calls open by the end of a run. A closed
  loop with four seconds' worth open looks the same to the cluster, takes bounded memory, and follows the speed of the machine.
- **The flood checks itself.** It commits a million calls or more in a run, too many for the journals and the outside checkers.
  Each client has variables of its own, so it knows what each may hold. It does not contend with the usual workers for keys, only for the cluster.
- **The stall probes cannot excuse a late wakeup here**, since the flood itself holds them up. The worker's own count of waiting for a core replaces them.

The first runs were of the protocol as at `c7ac247`, on 24 cores at a load average near 100 from other work. So their times are worse than a quiet machine's.

| run | capacity | least 10 s | slowest wake | longest standstill of a usual call | other |
| --- | ---: | ---: | ---: | ---: | --- |
| 3 nodes, 20 s, seed 1 | 6,028 | 55% | 0.7 s | 3.1 s | a replica kept 3,585 outcomes, and 1,566 are allowed |
| 5 nodes, 60 s, seed 2 | 33,442 | 28% | 1.3 s or more | 4.8 s or more | the paused worker got `SIGHUP` when the shell that started the run ended, which spoilt the maxima |
| the same, from a shell that stayed | 10,384 | 33% | 2.4 s | 17 s | the cluster settled so slowly that five kinds of fault had not fired after 120 s |

All three failed. None had a wrong answer.

The next runs were at `7b86353`, with admission by credits. Each had 5 nodes and lasted 120 s, in the same conditions.

| seed | capacity | least 10 s | slowest wake | longest standstill of a usual call | violations |
| ---: | ---: | ---: | ---: | ---: | --- |
| 1 | 8,011 | 55% | 0.68 s | 4.0 s | 55; those listed are of P6, and one eviction that took 49 s (P5) |
| 2 | 8,746 | 73% | 0.63 s | 2.7 s | 16; those listed are of P6 |
| 3 | 17,923 | 84% | 0.67 s | 2.3 s | 2 of P6 |

All three still failed, with no wrong answer and no late wake. The standstills followed faults, most often a partition. In seed 2 the usual
workers' first requests waited from 0.1 s after the partition healed, and ended together 2.6 s later, while the flood went on committing.
