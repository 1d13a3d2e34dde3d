# A cluster stopped if a node died just after `tessel init`

**How it showed.** A script founded three nodes, and killed one as soon as `tessel init` had returned. No host was
served, since the other two nodes waited for the dead one.

**The cause.** A replica takes no part until all the others have answered it, and a new one is no exception. `init`
returned once each node had saved its charter, which is before they have reached each other. So did `restore`.
`tessel up` already waited.

**The fix.** Both commands wait until every replica takes part. If their `--timeout` passes first they say so, and still
succeed, because the cluster exists and must not be founded again. A node that dies while they wait is still waited for,
like [a joiner that dies at once](joiner-dies-at-once.md).

**The cost.** They take a moment longer, or their whole timeout if the nodes' advertised addresses cannot be reached from
where they run.

**The test.** `a_new_cluster_can_lose_a_node_as_soon_as_init_or_restore_has_returned`, in
`crates/tessel-cli/tests/processes/starting.rs`.
