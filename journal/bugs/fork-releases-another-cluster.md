# A forked child released its parent's connection to another cluster

**How it showed.** A program had an open connection to one cluster, and a handle from a closed
connection to another. Its forked child enrolled with the first. Once the parent had exited, the
variable in the second was deleted under the child.

**Cause.** The child released all the locks that it had inherited as soon as its open connections
had enrolled. A closed connection is not made again in a child, so nothing there held that handle.

**Fix.** Inherited locks are kept by cluster. The child releases those of a cluster when it has
enrolled there, or has no handle there (`release_ancestors` in `tessel-ffi/src/holds.rs`).

**Cost.** A fork takes one lock for each cluster, where it took one in all.

**Tests.** `test_a_child_that_takes_over_in_one_cluster_still_relies_on_its_parent_in_another`, in
`python/tests/test_handles.py`.
