# `--nodes auto` forgot a last node whose folder was lost

## How it showed

A machine of three nodes lost the folder `node-3`. It then started two nodes, and hosts stayed down.

## The cause

The count was taken from the highest folder that existed.

## The fix

The command records the count in the file `nodes` before it starts any node. `auto` takes that, or the highest
folder if it is higher. A machine that lost its last folder before it had the file is started once with the number.

## What it cost

To run fewer nodes, the operator must start the command once with the smaller number.

## The test

`auto_starts_a_last_node_whose_folder_is_lost`, in `crates/tessel-cli/tests/processes/siblings.rs`.
