# Growing `--nodes 2` to `--nodes 3` took the cluster down

## How it showed

After a restart with `--nodes 3 --join`, nothing was served, and the third node never joined.

## The cause

A node with no seeds on other machines is given its siblings. The directory's only replica waits for every seed,
in case its own folder is old. The new sibling could not answer until it had joined, for which it needed the directory.

## The fix

With `--join`, a sibling is a seed only if its folder is a member's. The node's own map does not decide, because an
old map would leave out the very siblings that know it to be old. An emptied member that the map does list is
still waited for.

## What it cost

A machine that grows from one node needs one more restart before its hosts get three replicas, as `tessel status` says.

## The test

`a_machine_of_two_nodes_grows_to_three`, in `crates/tessel-cli/tests/processes/siblings.rs`.
