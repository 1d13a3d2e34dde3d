# After a kill under overload, the rate stayed at half

**Found by** `dispatch --skew global` with a kill, and then shown in the simulator.

**How it showed.** On 24 simulated nodes, four bins got a third of the use, and 2,600 calls a second were offered. The
cluster did 2,100. After the hottest bin's node was killed and restarted, it did 800 to 1,200 for as long as the load lasted.

**Cause.** Reruns with locks have other prepares refused, which come back as reruns. That ends only if the node's queue
gets short. But no gateway's window at a node went below 8, so 24 gateways always had 192 requests there.

**Fix.** The gateways share a least window of 48, with at least 2 each (`GatewaysShareTheLeastWindow`). Nothing changes for six nodes or fewer.

| also tried | commits a second, ten seconds after the restart |
| --- | --- |
| Read barriers never close, or readers never take locks. | 750 to 1,000 |
| A node counts as crowded sooner, or blocked requests use credits. | 370 to 740 |
| Reruns count against the windows. | about 1,450 |
| A window never raises its base delay. | 2,100 with one seed, and 700 with another |

**Cost.** In a large cluster, a node that is slow for another reason is sent less, until the windows have raised their base delay.
Among over twelve nodes, a flood of one host can now fill that node's window before the budget. A light session then alternates with it, and spends no saved turns.
`known_issue_it_may_spend_them_at_one_nodes_window_too` shows that. Letting it spend them there was tried, and the rate at a hot bin then stayed low again.

**What is left.** The cycle of reruns is still there. One seed in six stays at under two thirds of its rate, whether 2,600, 3,200 or 4,200 calls a second are offered.
`known_issue_so_does_it_whichever_calls_are_made` tries seeds until it meets one.
Nothing was run on real nodes, where the bug was seen with eight.

**Tests.** `so_does_it_if_the_node_had_a_hot_bin` and its neighbours, in `lab/sim/tests/overload.rs`.
