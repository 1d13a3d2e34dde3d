# With `--machine` names, a killed worker's variables were reclaimed late

**How it showed.** Each of 40 nodes was given a name with `--machine`, and workers that used another machine's
node were killed. Their variables stayed for up to 26 periods, where five minutes are 15 (P5). The time grew
with the cluster.

**The cause.** Only a node on a worker's machine can prove that the worker has gone. The map has only the
names that the operator gave, which are not those that workers report. So a host asked three nodes in every two
periods, until it happened on the right one (`RootSet::inspectors`). That takes too long beyond about 20 nodes.

**The fix.** Each machine's name picks three nodes as its *registrars*, by rendezvous hashing. A node whose real machine is
not the one in the map tells that machine's registrars so, once a period. A host with an unheard worker also asks one of
them which nodes are on the worker's machine, and then asks those (`reclaim/machines.rs`). Recording the real machine in the
map would have needed the directory to commit whenever a folder moves, or a container comes back under a new host name.

**Why that is safe.** It changes only which nodes are asked. Each still proves for itself that a process has gone, so a
wrong or stale answer from a registrar costs a message.

**What it cost.** A renamed node sends three small messages in each period, and keeps those links open. A host sends one more
request in each period for each machine with unheard workers. Neither happens among four nodes or fewer, where all are asked.
Nodes have new messages.

**The tests.** `the_node_on_a_killed_workers_machine_is_asked_in_time_whatever_its_name` in `lab/sim/tests/reclaiming/leaks.rs`.
It has the 40 nodes and 15 periods of the unit test that it replaces, which could not have seen any messages.
