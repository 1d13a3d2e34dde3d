# `tessel remove` succeeded without removing its node

## How it showed

With four nodes, one of them down, `tessel remove 4` exited with 0 and said `"done": true`. Node 4 kept
all its replicas. A script that then deleted its volume left hosts without a majority.

## The cause

The command waited until the planner had nothing more to move, and took that for success. The planner
also has nothing to move when there is nowhere to move to.

## The fix

Each order now has a goal, which the last map must meet. `remove` and `replace` need the node to be no
longer a member. `remove --gone` needs it to be ignored, since a cluster of three has no room for its
replicas until a node is added; `"done"` is false until then.

## What it cost

The command exits with 1 where it exited with 0. The order stays in force, and the error says why it waits.

## The test

`a_removal_that_cannot_finish_fails`, in `crates/tessel-cli/tests/processes/membership.rs`.
