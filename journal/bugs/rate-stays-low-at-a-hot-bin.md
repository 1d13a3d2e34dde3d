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

## The seeds that still stayed low

Seven seeds of the first sixty still fell to about half their rate. Counting the hot node's messages showed that it refused over nine prepares in ten.

The first guesses were wrong. Under 3% of the prepares were older than the watermark, and no read barrier was closed. Printing the lock table at each refusal showed **one reader**, which
stood in the bin's wait queue for eight seconds behind an endless line of older holders.

A commit with no locks gets a new priority, so it gives way to a queued reader. Its rerun then gets the call's own priority. That is capped at an age of 250 ms, except for ten seconds after a failover,
so that workers which move keep their places. But under overload every call has waited seconds for admission. So each call that the reader refused came back older than the reader, and kept it waiting.

| option | of those seven seeds, how many recover |
| --- | --- |
| A commit passes a reader that is queued behind an older holder ("Let a commit pass a reader that is queued behind an older holder"). | five, to as little as 85% of their rate |
| **Only a call that began before its connection did keeps its whole age** (`OnlyMovedCallsKeepAnyAge`). | all, fully |
| both | all, and no better |

The first was reverted. All sixty seeds recovered with both. The test had been loosened to two seeds of four. It now needs all four, and these seven.
Nothing was run on real nodes, where the bug was seen with eight.

**What is left.** If all 96 workers reconnect as the node comes back, each call of the backlog is resolved and then rerun. The requests to resolve ignore the nodes' windows, and the hot host loses its leader. Twelve seeds of
twelve did 2 to 86% of their rate in each of the last five seconds, and mostly under half. Having those requests wait for the windows gave 700 to 1,700 a second in six seeds, against 270 to 1,200, and was not kept, since none recovered.
`known_issue_so_does_it_if_every_worker_reconnects` shows it.

**Tests.** `so_does_it_if_the_node_had_a_hot_bin` and its neighbours, in `lab/sim/tests/overload.rs`.
