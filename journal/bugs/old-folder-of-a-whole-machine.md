# An old folder of a whole `--nodes` machine served old data

**How it showed.** It was suspected from reading, and real processes then showed it. A machine with `--nodes 2` was backed up, two more
machines joined, and every host moved to three machines. With the others down, the first got its old folder back. It called itself
healthy, and served the old values. With `--peers` the directory waited, but the second node still served its host. With `--nodes 4`, every host was served even so.

**The cause.** The nodes of one folder were taken for separate disks. A sibling counted as the witness that lets a lone replica grow, and as
the witness that it asks after a restart. Three siblings that were a host's replicas asked only each other. Yet all were old at once.

**The fix.** Replicas that are all on one `--nodes` machine are treated as a lone replica (`replica/witness.rs`). After a restart they wait for
the witnesses on other machines, and for the `--peers` if the directory is on this machine alone. They move to another machine only once
the order is saved there, and `--peers` name a member there.

**The cost.** Such a cluster needs one restart with `--peers` before it spreads, as a single node always did. `tessel status` says so. Until
it has spread, its restarted replicas wait for the permanent nodes of other machines.

**What it does not cover.** Nodes that were started one by one are still taken for separate disks, wherever their folders are.

**The test.** `an_old_folder_of_a_whole_machine_serves_nothing_once_the_cluster_has_grown` in `tessel-cli/tests/processes/siblings.rs`, with two
nodes and with three. The simulator has no siblings.

**Since 0.5** no cluster has this shape, since [a cluster is on one machine or on at least three](../founding.md). Commit 3eb9b55d has the code and the tests that this page names.
