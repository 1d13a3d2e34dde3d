# An emptied node with `--join` kept the cluster down

## How it showed

A node that runs with `--join` lost its folder while its peers restarted. It exited at every start, and no
host was served again. With `--peers` in place of `--join`, it was rebuilt.

## The cause

An empty folder with `--join` first ran a transaction on the directory, to find its place in the map. The
directory's restarted replicas were waiting for that very node to answer.

## The fix

If the seed's own map shows a member at the node's address, and the directory does not answer in two seconds,
the folder becomes that member with blank replicas, as it does with `--peers`. It founds nothing, so an old map can
do no harm. The directory is still asked first, because it would know if the member had just been removed.

## What it cost

Such a start takes two seconds longer than one with `--peers`, and leaves the member's machine and zone as they were.

## The test

`a_node_that_runs_with_join_comes_back_empty_while_the_directory_waits_for_it`, in
`crates/tessel-cli/tests/processes/joining.rs`.
