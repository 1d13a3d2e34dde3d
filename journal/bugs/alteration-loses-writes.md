# An alteration lost confirmed writes, or left an index wrong for good

**Who found it.** Outside tests of lost commits and of ordered maps, on real processes of 0.5.

**How it showed.** There were three ways, each with one ordinary fault at the end of `alter`.

- A failover lost the switch to a copy. A worker then wrote only to the unfinished copy, and resuming deleted those writes.
- The switch's decision was late in reaching the new tables' host. A worker changed records there without the new index.
- A failover lost the drop of an index, and a worker went on without that index ([an earlier fix](lost-drop-of-an-index.md) covered workers of 0.6).

**The cause.** A worker remembered a map's orders and its tables apart, so it could pair old orders with new tables. Those tables had epoch zero until the switch,
which is what the orders of a map that has never been altered name. A drop kept its epoch.

**The fix** has three parts. [The design](../layouts-and-epochs.md) gives the options.

- A worker reads, remembers and forgets both halves as one value (`ordered_map/whole.rs`).
- Every switch that changes what writers must keep draws an epoch, in one place (`alter/switch.rs`). A full host allows an epoch to be written.
- New tables get an epoch that no layout has, in the commit that freezes the old ones.

The last two protect workers of 0.5, provided that the altering process is of 0.6.

**What it cost.** A drop now writes to every part, and each worker's next write reruns once. If a copying alteration stops between its last two commits, workers of 0.5 cannot
write until it is resumed or cancelled. A full host of 0.5 refuses a map's first epoch, and so its first drop, but it refused every drop already.

**The tests** are in `ordered_map/alter/fault_tests.rs`. `dropping_an_index` fails if a drop keeps its epoch, and the three that copy the records fail without the seal.
