# Leaving a slow network, and only for a node with room

[A later design](evidence-of-slowness.md) replaces the nearest neighbour, and the count of slow seconds.

**The problem.** [Leads left a slow disk or a starved core](quorum.md#leaving-a-slow-machine), but not a slow network. With 100 ms each way on one node of three, its host's
commits took 400 ms for good, and `tessel status` said "healthy". Among 80 machines, those that inherited a second lead had backlogs of seconds.

## Which end is slow

Round trips had been set aside, since one cannot say which end is slow. But the round trip to a node's *nearest* neighbour can: it is long only if all of the node's links are.

| option | verdict |
| --- | --- |
| The shortest round trip in a window | It misses loss, which leaves most packets quick. |
| The round trip to a quorum of one host | Followers of a host do not talk to each other, so they have no figure to compare. |
| Adding the round trip to the other delays | Among distant machines it would hide a slow disk. Only a round trip of 20 ms or more, and three times the other's, counts. |
| **The mean round trip to the nearest neighbour** | Chosen. A leader first takes off its own turns and stalls, or a busy node would blame its network. |

A saturated link looks slow too, and at first the lead left in the middle of a large commit. So a leader does not judge its network while it sends large messages.

The cost is that in a cluster across regions, a region that is three times as far from the others as they are from each other leads nothing that is in use. Its own workers then pay one more round trip.

## Room

The loop's CPU time cannot show room, since a loop that works for a third of the time spins for the rest. So followers report the share of the time in which their loops have work.
A follower with no room is not ruled out, but counts as 25 ms slower. A queue is worse than a slow disk, and far better than round trips of 200 ms.

## Three ways to flap

| how | the rule | without it | with it |
| --- | --- | --- | --- |
| A lead slowed whichever machine had it, and went round, since only a return to the home heeded probation. | Every successor does. | a move every 2 to 3 s, by the code | at most 15 in 300 s |
| A home that stalled for 400 ms was deposed, and was given the lead back 300 ms later. | Eight short terms in a row earn probation, and so does each further one. Three did at first, but one burst of faults in the simulator reached that. The lead then came back 10 s after the faults, and the new leader kept a dead worker's result for its whole time again. | two elections for each stall, by the code | at most 30 for 120 stalls |
| A home restarted on a slow network. Its election took longer than a candidate waits, so each handover failed, and was tried again. | Such a home is not tried. | 60 terms in 30 s, in one seed | none |

The third was a surprise, and showed as soon as the simulator had slow links. The figures are simulated.

On real nodes, with relays that added 100 ms each way, the lead moved once, and commits were as quick as on another host. Room has been tested only in the replicas' own tests, and nothing here has run on many machines.
