# A copy of a whole `--nodes` machine served beside its original

**How it showed.** The folder of a one-machine cluster with `--nodes 3` was copied while it ran, and started where it could not reach the original.
The copy confirmed a write, and the original went on reading the old value.

**The cause.** The file `running` [guarded only a host with one replica](copy-of-an-only-replica.md). But siblings are copied together, and if they are a
majority of a host, no peer can shut their originals out.

**The fix.** A node of `--nodes` makes the same check if its machine has a majority of one of its hosts (`tessel-node/src/succession.rs`).

**The cost.** In a cluster of one or two such machines, moving the files of a machine that crashed takes one more step: deleting each node's `running`.

**The test.** `a_copy_of_a_whole_machine_starts_only_once_the_original_is_dead` in `tessel-cli/tests/processes/siblings.rs`.
