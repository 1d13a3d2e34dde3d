# A full or hung disk made a neighbour's restart stop their hosts

**Found by** outside tests of operating: one of full disks, and a later one that froze a file system.

**How it showed.** The node was neither logged out nor replaced. A neighbour that restarted a minute later waited for it for ever.

**The cause.** Only silence made a replica lost. This one answered heartbeats, but could not save the restarted node's run, and so could not answer it.

**The fix.** A node whose disk is full, or has finished no write for eight seconds, tells its neighbours (`node/stuck_disk.rs`). It then hands over its leads and
counts as lost (`replica/keeping_up.rs`). It is replaced after ten seconds, if each of its hosts has a majority without it.

**What was rejected, or failed.** A leader cannot see this by itself, since an idle host's follower lacks no entry. Having the node fall silent would stop a cluster
whose disks are all full, which consumers could otherwise drain. At first a stuck leader ignored the others' reports altogether, and so paired itself with a stuck partner.
The test of the table then showed a new controller taking a hung node back, since its answer came before its report. The report now goes with each answer.
It also showed a stopping node that did not wait for the logging out, since the stuck node still answered it.

A hang first counted after two seconds, and each neighbour tested its disk when a node was told to stop. An outside test then stopped a cluster with a hiccup of four seconds: the
node that was leaving became one of a pair. That test of the disk is gone.

New hosts also waited until a hang was noticed. A node whose disk has stood still for three seconds now says that it can take none, which has no other effect.

Two ways to spare a restart those first seconds were weighed, and not built. A stopping node could wait until each neighbour has finished a write or is stuck, but that takes longer than the 8 s in which it must exit.
Or the hung node could answer before it has saved the run, and say so. Only an asker with no rival could count that answer. It would help after a crash too, but needs a new proof of `node/fencing.rs`, and cannot work among five, where skipping relies on saved runs.

**What it cost.** An idle node flushes a few bytes every five seconds. A restart within 15 seconds of a hang still waits for that disk. Nothing is reported until an upgrade to 0.4 is finalised.

**The tests.** `no_restart_waits_for_a_node_whose_disk_is_stuck`, the two stories after it, and `python/tests/test_failure_costs.py`.
