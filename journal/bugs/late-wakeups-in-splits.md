# Parked calls woke late, or not at all, after one cut

**Who found it.** Outside tests of the core and of the promises, on real nodes of 0.5. The simulator found the last row, once it [no longer excused splits](../watch-leases.md).

| how it showed | the cause |
| --- | --- |
| Five nodes were split, and a call slept until that was mended. | The old leader was on the gateway's side. The gateway only checked that its node was alive, and a deposed leader told no subscriber. |
| A machine with two nodes was cut off, and wakeups took up to 1.45 s. | The leader was resting, so it counted no silence, and answered each probe as if it served. |
| Among 20 nodes, a cut just after a commit made wakeups take up to 4.9 s. | The commit's bare acknowledgement was not owed for 5.8 s, and the checks for parks kept that later time. |
| A split that left the gateway's own hosts their leaders made wakeups take 1.26 s. | The gateway then checked only once a second. |
| Among 20 nodes, a call slept until the split was mended, though its worker had been told to move. | Every node that the worker knew was on the same side. |

**The fix.** [A watch is a lease](../watch-leases.md), and a gateway gives its workers the addresses of the replicas that it cannot reach (`Response::OutOfReach`).
A worker of 0.5 gets the old hint, with no address.

**The cost.** A gateway and an idle host that it watches exchange five packets a second, and not two. Hosts that no one watches now rest on a node that has parks.

**The tests** are in `lab/sim/tests/splits.rs`. They fail without `WatchesAreLeases`, `RequestsEndRests`, `DeposedLeadersTellSubscribers` or `HintsNameSilentReplicas`.
Seeds with `--splits` fail without the first.

On real nodes, the outside tests' programs for the first four rows now pass, and so do their controls. The last row has been tried only in the simulator.

**What is left.** A split can part the hosts of a commit before one of them has its decision. That host's watchers then wait until the split is mended.
`known_issue_a_call_wakes_though_a_split_keeps_the_decision_from_its_host` shows it.
