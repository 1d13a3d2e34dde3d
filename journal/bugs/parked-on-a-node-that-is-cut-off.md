# Wakes were late while a node was cut off from all its peers

**How it showed.** Every link between a worker's node and its peers was cut, and the worker could still reach
all the nodes. Wakes took up to 6.1 s (P4), and calls failed as `Unreachable`.

**The cause.** A [detour](parked-behind-a-broken-link.md) needs a node that both ends can reach. Without
one the worker has to move. Its gateway told it to only after 5 s without a leader, because it could not tell a cut
from an election. A worker whose search had found nothing then ignored such hints for up to a minute.

**The fix.** In an election most of a host's replicas answer. So a host is **out of reach** as soon as most of them are
suspected, or after 2.5 s without a leader. The gateway then tells the workers that are parked on it, or are kept waiting for
anything (`gateway/transport/cut_off.rs`). It probes the hosts that are parked on as soon as one of its own replicas
loses its leader. The worker asks other nodes, 100 ms apart, and moves if one reaches the host and its own still does
not (`link/detour.rs`). The gateway, and not the worker, now paces the searches, so an earlier outage delays none. A
ping's answer no longer carries the hint. Simulated workers now search too (`world/search.rs`).

The first version told every worker that had a request open. In a split, one that used only a healthy host was thus sent to the other side
and back every second. A worker is now told only if it is waiting at two looks, 50 ms apart, for the same request or with none served
meanwhile. One that waits that long for a lock may still be moved for another's host.

**The cost.** While a host has lost its majority, each worker that is told opens a few short connections. That begins
after about 150 ms and not 5 s. It is repeated each second, or less often if a gateway has told over 100 workers. With more
than that, a worker may thus be slow to find a host that comes back during the cut. A node with no replica, or with one that
has no leader, probes each host that is parked on every 300 ms, and not every 2 s. A program that is itself the node still
cannot move.

**The tests.** `a_parked_call_wakes_though_its_node_is_cut_off_from_all_its_peers` in `lab/sim/tests/wakeups.rs`, and the
seven after it. They cut one way and both, split the cluster, and check that no worker moves for a failover.
