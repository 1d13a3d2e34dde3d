# Wakes are late while a node loses its large packets

**How it showed.** One node's packets of over 1,000 bytes were dropped, as with a wrong MTU. Wakes took up to
9.7 s (P4), some of them through a healthy node.

**The cause.** Those runs were not traced. Connections open, and heartbeats and pings pass, so the node seems
healthy, and neither its workers nor its leads move. But a large message jams its connection until that is
replaced, and is then sent again on the same path. The simulator shows the simplest case, in which the news
itself is large. A wake through a healthy node probably waited for a host that the faulty node led.

**Open.** No fix was tried. A link that keeps breaking with the same message unacknowledged should count as
broken, and then needs [a way round](bug-parked-behind-a-broken-link.md).

**The test.** `known_issue_a_parked_call_wakes_though_its_node_loses_large_packets` in
`lab/sim/tests/wakeups.rs`.
