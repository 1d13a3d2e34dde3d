# Judging a machine by its last four seconds

**The problem.** On 80 machines, a few that lost CPU to their hosts set everyone's tail, and [most of them kept their leads](bugs/lead-stays-on-a-slow-machine.md).
A leader needed two slow seconds in a row, beside a follower that hardly waited at all. This replaces that count, and the nearest neighbour of [the earlier design](slow-machines.md).

## The rule

Each replica keeps its machine's last eight half seconds, in any role, so evidence outlives a good moment and an election. A machine is much slower than another if it adds to a commit
1.5 ms more than three times what the other would. A leader then hands over, and such a home is not handed back to. The round trip is that to the host's own quorum.

No message is new. A follower reports a mean in the fields that held its last window.

## Machines that are alike

Stalls have long tails, so equal machines often differ by three times for a few seconds. These are a host's needless moves in an hour, in a model of three machines whose windows are drawn independently.

| the means that are compared | a tenth of the time is bad | log-normal waits |
| --- | --- | --- |
| plain | 83 | 156 |
| each leaves out its worst window | 75 | 104 |
| the leader leaves out two, and the follower one | 29 | 39 |
| **and the follower counts as no quicker than its mean over 16 s** | 1.6 | 5.6 |

That cannot reach zero. For those seconds the leader really is the slow machine, and any rule that acts within three seconds must move its lead. Probation bounds the cost.
A story with such random stalls failed for this reason, so the story that is kept gives each machine the same bursts at other times.

Two mistakes moved a lead when every link slowed at once. A follower still counted its old round trip to the other follower, so it now uses only fresh ones while its leader seems far.
And the leader skipped its 300 ms wait for a steady successor, which also lets that follower's report of the same period arrive.

## What steal looks like

The first version measured only late timers and round trips. On 80 real machines it moved 5 leads in 44 s, and machines that lost 1.1 to 1.6 cores still kept theirs. It had guessed wrongly twice.

- **Steal was taken to come in long stalls.** It comes in slices of under a millisecond, so a machine that lost two cores measured 1 to 2.5 ms. But its loop is near its limit, and its turns grow:
  the mean wait for one to end was 3 to 6.5 ms there, and about 0.5 ms on most machines. So the driver now also measures *drag*, which is the wait for the rest of a turn and all of the next, times the share of the turns that was not CPU time.
  Replayed on that run's traces, the middle machine has 0.4 ms, and 11 of the 16 worst would hand over with a floor of 1 ms.
  That floor moved a lead among simulated machines that all had half their CPU, so the floor is 1.5 ms and drag counts 1.5 times. Drag grows with load, so a cluster on one machine ignores it.
- **A loop's time at work was taken for its load.** Healthy followers reported 66 to 91%, since that includes their waits for a core, and so had no room. They now report their CPU time if that is less.

A busy follower also missed the stalls that ended before its next timer, which made it seem quicker than its leader. After a stall, a loop that inputs keep waking now sleeps for at most 3 ms.

## On real nodes

Five nodes and 20 workers ran `tessel bench dispatch --rate 10000` on 8 cores, and one node was stopped for 30 ms in each 110. The machine lost at most 0.25 s to its host in each run.

| | before, one run | after |
| --- | --- | --- |
| seconds until the lead left | it stayed | 2.8 in three runs, and 2.4 in one with drag and a floor of 1 ms |
| other workers' calls on that host: mean, and p99, in ms | 10.7, 42 | 3.0 to 3.6, 8 to 11 |
| the same with no stops | 5.0, 18 | 3.0 to 3.9, 8 to 12 |
| that node's own workers | 9.4, 42 | 7.0 to 8.4, 36 to 40 |

A hand-over took 1 to 4 ms from the offer to the new leader. The slowest call within 150 ms of a hand-back took 11 to 15 ms, and 33 ms in an earlier run. So it was left as it is.

No lead moved in 40 s while all five nodes were stopped at random for a sixth of the time, or in five runs of about a minute on cores whose load average was 90 to 130.
A node that was stopped for 10 ms in each 35 kept its lead, though its host's calls took 6.5 ms for 3.2. It measures under the floor. That run and the last four of equal load had the floor of 1 ms.

## Not built: moving a slow machine's workers

One Python worker made 30 calls a second through a node that was stopped for a third of the time, and another through a healthy node. The slow node did not lead their host. These are means in ms, of two runs.

| the worker | through its own node | through another |
| --- | --- | --- |
| is stopped with its node | 12.3, 10.9 | 12.3, 10.8 |
| is stopped as often, at other times | 22.2, 22.2 | 12.2, 10.9 |
| is never stopped | 10.2 | 3.2 |

The last row's other run is left out, since both workers stood still for seconds in it.
A move gains nothing if the whole machine stalls, and at most halves a call if its cores stall apart. The worker would also trade shared memory for packets, on a machine that is short of CPU, and load another gateway. That was not measured, and no such move was built.
