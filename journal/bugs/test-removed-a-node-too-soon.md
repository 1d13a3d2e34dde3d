# A test removed a node before a new host had a leader

**How it showed.** `a_removed_node_that_knows_only_removed_nodes_learns_of_it_from_its_peers` failed once on a busy machine,
because `tessel remove 1` answered that "host 6 would not be served without node 1".

**The cause.** The test was wrong. It gave the order as soon as node 6 answered, which may be before that node's host has held
its first election. The command refuses while a host that needs the node has no leader, and changes nothing.

**The fix.** The test waits until every host is served. It does not wait for the replicas to stop moving.

**What it cost.** Nothing.

**The test.** The same one, in `crates/tessel-cli/tests/processes/membership.rs`.
