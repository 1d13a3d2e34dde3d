# A node that was killed for memory got its replicas back again and again

**Found by** an outside test of membership.

**How it showed.** After 100 seconds of crashes, the node still had replicas, though a machine was spare.

**The cause.** It was replaced each time. But it ran well with no replicas, so it was given them back ten seconds later.

**The fix.** A node that twice relapses within ten minutes stays out of service for two, and each further relapse doubles that, up to 32 (`node/reports.rs`). The same goes for one that
is slow or stuck. A run now counts as short even if its supervisor then waits for minutes. A follower that restarts four times without catching up counts as slow, however long each run was.

At first one relapse was enough. A seed then kept a node out for two minutes, because a cut had interrupted the reports of one burst of crashes.
An outside test then found a dead node unreplaced while the only spare was on probation. A probation now ends when the node is needed.

**What it cost.** A node that has been mended waits too, unless it is restarted cleanly. Only the directory's replicas remember relapses, and only until they restart.
A node that catches up and then runs for over ten seconds between crashes is not replaced.

**The test.** `a_node_that_crashes_whenever_it_has_a_replica_is_tried_less_and_less_often`.
