# A small benchmark gave its workers' cores to every other program

## How it showed

At a load average of 130, `dispatch_passes_while_the_cluster_grows_replaces_a_node_and_restarts` failed its claim that
the backlog of jobs does not keep growing. Beside 20 or more busy loops to a core it failed so in two runs of two.

## The cause

The backlog grew from the first second, whatever the nodes were doing. A benchmark's workers ran at niceness 10, so
that thousands of them would not crowd out a node. That also gave each a ninth of the share of any other program. A
worker claims and picks one job at a time, and the twelve picked about 30 of the 60 jobs a second.

## The fix

An open loop of at most 16 workers keeps the usual priority. The test's rate, duration and claims are as they were. It
passed both runs beside the same busy loops.

## What it cost

Such small runs now compete with their nodes on equal terms. The published figures were taken before this change.
The claim is still one about speed, and a machine that is starved enough will fail it.

## The test

That test itself, in `crates/tessel-cli/tests/processes/membership.rs`.
