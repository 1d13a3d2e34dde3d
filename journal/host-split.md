# Separating a host's commit kernel from its scheduler

**The problem.** A leader was one struct whose methods lay in ten files. Intents, on which safety rests, shared a
table with locks, on which it does not. So no one could change the scheduling without reading the commit protocol,
and "safety does not depend on locks" was only a comment.

**The design.** `Leader` dispatches between `participant`, `scheduler` and `watch`. The scheduler gets a read-only
`View` of the state and the intents. A vote that it holds is a `DurableVote`, which only the kernel can make.

Locks and kernel checks alternate key by key within a request, and the first obstacle decides where the request waits.
There were three ways to divide that:

| option | verdict |
| --- | --- |
| Take every lock first, then call the kernel. | It changes behaviour: which lock an ask needs depends on its answer. |
| The scheduler loops over the keys and calls the kernel. | The scheduler would assemble answers, and so could falsify them. |
| The kernel loops, and consults a `ReadPolicy` or `CommitPolicy`. | Chosen. The traits list all that a scheduler can do, and a test can supply another. |

**The check.** The simulator's digest of its histories was the same before and after, for 1,000 seeds, for 10,000,
and for 2,000 with `--reshape`.

## Draining a bag

One transaction that took 8,000 items held its host for over 45 s. Each ask listed all the items taken so far, and the
host scanned that list once for each of them, so the whole cost was cubic.

| option | verdict |
| --- | --- |
| Sort the list and search it. | Still quadratic: 32 million indexes would cross the wire. |
| The host remembers what each attempt was given. | That state would be lost with a lease or a leader, and safety would rest on the scheduler. |
| Ask for an item just above the last, listing at most 32 indexes there. | Chosen. The whole list is sent only when that window has no free item. |

The 8,000 takes now need 0.52 s, with one node in the test's process, the dev profile and a very busy machine. A
transaction that must wound a younger one for each of thousands of items still sends the whole list each time.
