# A watch is a lease

## The problem

A parked call sends nothing, so nothing told its gateway that the host had gone out of reach. Release 0.5 had five checks for that:
a ping of the leader's node each second, a probe every 300 ms while one of the node's own replicas had no leader, a ban on resting for the hosts of a
node with parks, a probe when the link to the leader broke, and another when it broke beside a detour. Outside tests found [a hole in
each of the first three](bugs/late-wakeups-in-splits.md). The checks asked whether some node was alive, and not whether the host's leader still had its majority.

## Why 130,000 seeds missed it

- Any cut but that of one whole node counted as a storm, in which no time limit applies. A worker on a node that was cut off counted as cut off itself, though it reached every other node.
  Seeds end their faults, and the call then woke.
- A seed's workers have other calls under way, and leave a bad node for their sake. With the excuse gone, only 1 of 400 seeds with splits failed on the old code.
- No seed has over nine nodes, and the simulated worker asked its four fallbacks at once. The library asks them 100 ms apart.

A lone split now excuses no late wakeup, `--splits` makes such splits, and the simulated worker searches as the library does. The stronger check is
`lab/sim/tests/splits.rs`, which has one waiting call and nothing to rescue it. It tries three loads and three kinds of wait.

| cases | late on the old code | late now | the slowest now |
| --- | --- | --- | --- |
| every split of 5 nodes, from every node | 21 of 675 | 0 | 753 ms |
| a sample of each kind of split of 20 | 31 of 144 | 0 | 759 ms |
| the leader's machine is cut off, with the gateway on it | 30 of 40 | 0 | 460 ms |

## The rule

While a wakeup depends on a host, its leader must answer the gateway in every 400 ms, or the gateway searches. Any answer counts, so a busy pair sends nothing more.
Each request ends the leader's rest, so it resigns within an election timeout of losing its majority, and it then tells its subscribers. Standing claims hold a lease too.
All five checks are gone. `base/src/timing.rs` asserts that the steps fit in the second, and `replica/src/timing.rs` that no leader rests between two probes.

That was not enough among 20 nodes: 19 of the 144 cases stayed late. A worker knows only the four nodes after its own, and a split seldom parts those from it.
So the gateway now names the host's silent replicas. The worker tries them after one of its usual addresses, so that the workers of a single node that is cut off still spread out.
The gateway names them only for a host that it has a lease at. In a congested cluster every replica seems silent, and each can reach its own host.

| option | verdict |
| --- | --- |
| The leader sends a word to each subscriber, unasked. | Not built. It would save a third of the packets, but a leader of 0.5 does not do it, so the probes would be needed as well. |
| A read index round answers each probe. | Not built. It ends the rest just as the probe does, and adds a round trip. |
| A lease of 300 ms. | Not tried. It costs a third more, and 400 ms leaves 240 ms to spare. |
| No word from a deposed leader. | No case was late, but the slowest took 895 ms, and 812 ms for 460 when a machine was cut off. The word stays. |
| Draw the probes from the retry budget. | Not tried. Among 1,000 nodes that earns five exchanges a second, which is two leases. |

## What it costs

These are the packets that the average idle node sends in a second, in the simulator.

| parked calls | 3 nodes, before | after | 20 nodes, before | after |
| --- | --- | --- | --- | --- |
| none | 8.5 | 8.5 | 8.8 | 8.8 |
| one in the cluster | 46.3 | 20.5 | 16.3 | 10.7 |
| on every node, all at one host | 43.3 | 21.8 | 44.5 | 15.1 |
| on every node, at its own host | 43.1 | 40.7 | 42.9 | 41.0 |
| on every node, each at one other host | 43.3 | 41.5 | 45.0 | 45.9 |
| on every node, each at five hosts | 43.5 | 42.6 | 53.1 | 65.9 |
| a standing take on every node | 48.6 | 45.9 | 46.9 | 46.7 |

A host that is watched now stays awake, in place of every host of the watcher's node. Each pair of a gateway and a watched host costs five packets a second, and cost two.
So the leader of a host that 1,000 idle nodes watch answers 2,500 probes a second, where it answered 1,000 pings.
A leader's count of messages leaves probes out, as it left the pings out.

## Two tests that the new timing moved

`floods_go_in_turn` needs a call to take over twice as long as a yardstick, once its rule is off. That was the same flood with no outage, which has taken from 470 to 877 ms
as timings have changed. It now took 823 ms, and the call 1,627. Over four outages the call takes 1.4 to 2.2 s without the rule, and 0.5 to 0.7 s with it.
So the yardstick of that test is now the same outage with the rule kept. The test of the backlog itself is as it was.

The expected failure of an override just after a power cut assumed a leader within 320 ms. It now waits for one.
