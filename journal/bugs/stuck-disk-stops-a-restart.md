# A full or hung disk made a neighbour's restart stop their hosts

**Found by** outside tests of operating: one of full disks, and a later one that froze a file system.

**How it showed.** The node was neither logged out nor replaced. A neighbour that restarted a minute later waited for it for ever.

**The cause.** Only silence made a replica lost. This one answered heartbeats, but could not save the restarted node's run, and so could not answer it.

**The fix.** A node whose disk is full, or has finished no write for two seconds, tells its neighbours (`node/stuck_disk.rs`). It then hands over its leads and
counts as lost (`replica/keeping_up.rs`). It is replaced after ten seconds, if each of its hosts has a majority without it.

**What was rejected, or failed.** A leader cannot see this by itself, since an idle host's follower lacks no entry. Having the node fall silent would stop a cluster
whose disks are all full, which consumers could otherwise drain. At first a stuck leader ignored the others' reports altogether, and so paired itself with a stuck partner.
The test of the table then showed a new controller taking a hung node back, since its answer came before its report. The report now goes with each answer.

**What it cost.** An idle node flushes a few bytes every five seconds, and a clean stop waits for one save on each neighbour. A node that is stopped while a neighbour's disk
has stalled for two seconds logs that neighbour out, so their hosts are down until it is back. Nothing is reported until an upgrade to 0.4 is finalised.

**The tests.** `no_restart_waits_for_a_node_whose_disk_is_stuck`, the two stories after it, and `python/tests/test_failure_costs.py`.
