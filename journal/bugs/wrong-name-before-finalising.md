# A wrong `--machine` before finalising locked every node out

**How it showed.** One node of a cluster on `a`, `b` and `c` was started as `b`. No node then started again, even with the right name. On one machine, the first node to take a new name
made the others stop, as if their folders were from before the cluster had grown.

**The cause.** The map records its cluster's kind only once the upgrade is finalised, since a node of release 0.4 may still change it. Until then the kind was judged by the names, which any start can change.

| option | why not, or why |
| --- | --- |
| Record the kind for good at the first start of 0.5. | A cluster that goes back to 0.4 and grows would keep a false record. |
| Refuse a name that changes the kind. | The nodes of a renamed machine start one at a time, so none could be first. |
| On one machine, rename every node at once. | A node that had really moved would take part from its new machine. |
| **Record the kind with a hash of the names.** | Chosen. The record lapses if release 0.4 changes a member, and is made only while the names mislead. |

A wrong name now costs what it does after finalising: that node takes no part, and `tessel status` says why.

**What is left.** If a node of 0.4 is renamed, or a leader of 0.4 adds or drops a member while a name is wrong, the names decide again. That cannot be told from a real change of kind.
Start the nodes once with 0.4 and the right names.

**The tests.** `a_machine_can_be_renamed_before_finalising` runs on the stored folders of 0.4. There are unit tests in `tessel-wire/src/machines.rs` and `placement/src/whereabouts.rs`.
