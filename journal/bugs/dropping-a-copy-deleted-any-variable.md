# A request to drop a copy deleted any variable

**Found by** a review of the design. `Query::DropCopy` deleted a named variable, the parts of a work queue, a timer and a map, with no commit. Tessel's own clients send it only for copies.

**The cause.** The host took the worker's word that the id was a copy's stamp.

**The fix.** The host drops only a counter that is followed by a value, and only if nothing on that host refers to either. So the copy beside a root is safe too.

**What is left.** The copies of earlier releases have ordinary ids, and their root is on another host. So a host cannot tell such a copy from a counter and a value that were made one after the other,
and that only other hosts or handles refer to. A worker could overwrite those in any case. To close that, the drop would have to be a commit that reads the root.

**What it cost.** A few lookups, once for each old copy.

**The test** is `only_a_spare_copy_is_dropped`, in `tessel-cli/tests/processes/dropped_copies.rs`.
