# An override in the middle of an upgrade freed a live worker's variable

**Found by** a review of [enrolling again](../enrolling-again.md). No test had given an override to real nodes of two releases.

**How it showed.** Four nodes of five ran 0.5. A worker enrolled at one host while a replica was down, and the other two lost their disks. The command of 0.6 gave the override.
The variable was deleted once it had lost its name, though the worker was running.

**The cause.** A gateway of 0.5 enrols no one again, and a leader of 0.5 collects without waiting for those that do.

**The fix** is a refusal, as 0.5 had beside 0.4. `tessel override` accepts no loss while a running node has 0.5. A worker whose node is restarted connects again, and so enrols by itself.

A node of 0.6 could instead have enrolled a made-up silent worker at every host, which leaders of 0.5 would respect. But that races with their collections, and shows in `tessel status` as a worker that no one can find.

**What it cost.** Nodes must be restarted in the middle of an outage, and one of those may then need an override of its own. The command of 0.5 still gives the order, for a cluster that cannot be upgraded.

**What is left.** A node that goes back to 0.5 afterwards does not wait for a gateway that has yet to hear of the override. The order itself is refused unless each gateway answers or has stopped, so that takes a split as well.

**The test** is `test_an_override_waits_until_no_node_of_the_last_release_runs`.
