# Two `remove --gone` at once stranded a host

## How it showed

Two commands, run at the same moment for two nodes that shared a host, both declared their node gone.
That cannot be undone, so the host never had a majority again.

## The cause

Each command checked a survey that it took before changing the map, and both surveys showed all three
replicas.

## The fix

The transaction that changes the map now refuses a node if one of its hosts has a replica on another
node that is gone. The directory puts the two transactions in order, so the second sees the first.

## What it cost

The second node can be declared gone only once the first's replicas of the shared hosts have been rebuilt.
A cluster in which both were already declared gone still has to be restored from a backup.

## The test

`two_of_a_hosts_nodes_are_never_both_declared_gone`, in `crates/tessel-cli/src/membership.rs`.
