# With `--machine` names, a killed worker's variables are reclaimed late

**How it showed.** Each of 40 nodes was given a name with `--machine`, and workers that used another machine's
node were killed. Their variables stayed for up to 26 periods, where five minutes are 15 (P5). The time grows
with the cluster.

**The cause.** Only a node on a worker's machine can prove that the worker has gone. The map has only the
names that the operator gave, which are not those that workers report. So a host asks three nodes in every two
periods, until it happens on the right one (`RootSet::inspectors`). That takes too long beyond about 20 nodes.

**Open.** No fix was tried. The map should record each node's real machine beside its given name, which
changes the map's format and has to follow a folder that moves. Asking more nodes at a time would only move
the limit, and costs messages for as long as any worker is unheard.

**The test.** `known_issue_the_node_on_a_killed_workers_machine_is_asked_in_time_whatever_its_name` in
`reclaim/roots.rs`. A fix must also give that test's members their real machines.
