# A test of oversize entries could forge a second entry at one index

## How it showed

On a starved core, `a_host_with_an_oversize_entry_on_one_disk_commits_restarts_and_is_backed_up` found its variable
missing, and node 1 reported that its replica had diverged.

## The cause

The test commits, kills every node, and appends a large entry to the leader's log by hand. But any two disks commit,
so the leader's own log may lack the last entries. The test's entry then had the term and index of a committed one on
the other disks. Raft takes two such entries to be the same, and no node ever writes such a pair.

## The fix

The test appends its entry to the longest of the three logs. Its limits and assertions are as they were.

## What it cost

Nothing. The test also met [a real livelock](large-entry-deposes-every-leader.md).

## The test

That test itself, in `crates/tessel-cli/tests/processes/large.rs`.
