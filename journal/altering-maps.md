# Altering a map while it is in use

A map's indexes were fixed when it was made. To copy it to a new map and replace the name lost 640 of 681 orders, since running workers kept their
handles. `tessel rebuild` worked in place, but froze the writers for its whole length: 20 s for 300,000 records.

## Turning away a writer with an old layout

Workers remember a map's layout, and notice a change only when a variable is missing. A write that changes a field which no old index has
touches nothing but the record's cell. So to delete trees cannot stop it.

| option | why not |
| --- | --- |
| Each commit reads the layout. | It adds a host to every commit of every map, and a client of 0.4 would not do it. |
| Copy the records to new tables, and delete the old ones. | An index would double the memory. |
| Rename the tables at their hosts. | It is a new mutation, which references, images, the feed and digests would all have to know. |
| Keep the epochs in each host's freeze record. | `tessel spread` of 0.4 rewrites that record, and would drop them. |
| A count in each record table, which the host makes writers name. | Chosen. It is an ordinary read condition, and a map that has never been altered sends none. |

Three things were found by reasoning before they were built. Each now has a rule, and a story that fails without it.

- A batch merges its members' conditions, so one member's epoch would have vouched for an outdated member.
- A writer that was prepared before the first epoch has no intent on it. It could commit after the check had taken its snapshot. A second commit waits for such writers.
  To freeze the records would also have done that, but would have stopped every writer.
- An insertion into an inbox does not look at its leaf, so it would add a second copy of an entry that the build had left there.

Epochs are random, since a worker may remember a layout whose commit a failover has lost. That is also why an alteration needs no second host, as a rebuild did.

## Filling the index

Only the last was built.

| option | why not |
| --- | --- |
| Writers keep the tree from the start, and transactions insert the old records. | Every writer would meet on the first few leaves, and each record would cost a validated read and a rewritten leaf. |
| Writers log their changes in a side table, as in DB2. | It is a second kind of write, which dumps, restores and cancelling would have to know. |
| Build in bulk from snapshots, publish, and then compare and mend, as in PostgreSQL. | Chosen. It reads the records twice. But writers only keep one more tree, and the second pass can be repeated by anyone. |

Progress is not stored, apart from which of the two passes is due. A resumed alteration repeats that pass.

Old trees are deleted by the freeze of `tessel spread`, for two commits. If the process dies between those, writers wait five seconds for the freeze to lapse.
A rerun no longer locks a layout that it only reads. It would have kept that lock while it waited for the freeze, and so held up the commit that ends it.

The first version of the shared freeze wrote each host's record in turn, and returned an error at a host whose freeze had lapsed. The alteration took that for a
result, and so would have committed the deletions at the earlier hosts. A reading of the code found that, and a story now pins it.
