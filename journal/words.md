# The journal's words

[The glossary](../docs/glossary.md) has the words that a reader of the documents needs. Release 0.2's had
121 rows, most of them for words that only one module uses. The journal uses those words freely, so they
are kept here, with their meanings in 0.2. Older entries use earlier names, which are given in brackets.

| who | is |
| --- | --- |
| home | the node that normally leads a host. An **interim leader** (stand-in) leads while it cannot. **The lead** is short for the leadership |
| replica (copy) | one member of a host's Raft group: its leader, or a **follower** (mirror) |
| spare | a follower that gets entries in batches, since another is quicker |
| relay | a node that forwards messages between two others, whose own link is broken |
| preamble | the first bytes that each side of a connection sends, which name the newest format that it knows |
| sound | of a host: the gateway knows its leader, and is not searching for another |
| placement controller (steward) | the part of the directory's leader that decides where replicas go |

| in a transaction | is |
| --- | --- |
| cell, table | the storage for one value or count, and the shape that stores a map, which has a cell at every index |
| dead letter | a job that a work queue has given up on, after its last try |
| born | the time in a transaction's id, at which its worker drew the id |
| timestamp (stamp) | a logical time. A key's **version** is the timestamp of its last change |
| validity interval (span) | the timestamps over which a read's answer is true |
| timestamp bound (ceiling) | a logged limit on a host's clock, above which the next leader starts |
| read condition (fact) | something that an attempt saw, and that must still be true when it commits |
| part (share) | one host's read conditions and writes in a transaction |
| intent (mark) | an undecided transaction's claim on a key, which keeps conflicting ones out |
| escrow | accepting concurrent changes to a count if its bounds hold whichever of them commit |
| status query (inquiry) | the request that asks a participant for its vote, during recovery |
| watermark | the timestamp below which a host refuses every transaction, so that it can drop old fences |
| read index (lead check) | Raft's proof that a leader still leads |
| mutation (edit) | one logged change to a host's state |
| speculative state (overlay) | a leader's state, with the mutations that are not yet on its disk |

| in scheduling | is |
| --- | --- |
| priority (ticket) | a call's start time. The older call wins a conflict over a lock |
| lock (turn), wait queue (line) | what a rerun takes on a key so that younger calls leave it alone, and where it waits for that |
| lease terms | a call's two limits on keeping locks: the **idle timeout**, for how long its worker may be silent, and the **hold limit**, for how long it may work |
| reservation (loan) | a consumer's lock on one item of a bag or queue |
| speculative take (guess) | asking for an item of a later `or_else` branch in the same round as the first |
| read barrier (gap, bar) | holding back votes on a busy counter so that it can be read exactly |
| stuck | said of a query that waits for a commit which has long been undecided. Its call gives up its other locks |
| set aside | said of a stuck query that its gateway has handed back, and that waits in its worker |
| straddle | a rerun's first read that queues on several hosts, and releases its locks while it waits |
| respite | the backoff of a call that keeps losing |
| batch (convoy), member (rider) | several calls that a gateway commits as one transaction, and one of them |
| speculative value (draft) | what an earlier member of a batch has written |
| gate | what a request waits for in admission: the budget, a node's window, room for a large commit, or a leader |
| contended, crowded | a node at which a call has recently waited long for a lock, and one at which very many reruns are waiting |
| park, watch | a call that waits for a change, and a gateway's request to hear of one |
| subscriber, news | a node that a host has logged as having watches there, and the host's message to it about changed keys |
| tombstone, pin | what a map keeps of a removed key for a minute, and a host's record that a call is parked on a missing key |
| wave, canary (scout) | the parks that are woken together, and the one that is woken first |
| consumer (taker), offer | a call that wants an item, and a host's word to one node that there is one |
| prefetch (forecast) | reading ahead what a rerun is likely to ask for |

| in replication | is |
| --- | --- |
| durable, settled | on a majority of a host's disks; and on this replica's own disk too |
| term, voter | Raft's number for one leadership, and a replica that counts towards a majority |
| caught up | of a restarted replica: its log again has everything that it may have acknowledged before |
| incarnation (life) | one run of a replica, from a start to the next stop |
| configuration (roster) | the list of a host's replicas in its own log |
| blank | a replica with no data, which its leader rebuilds by a **snapshot transfer** (refill) |
| divergent | a replica whose state differs from the majority's |
| seed | the address of another node, from `--peers` or `--join`. In the simulator, the number that decides a run |
| address claim | a node's own word on where it is. Its **generation** rises with each change of address |
| founding, charter | making nodes into a new cluster, and the message that does so |
| token | a random number in a data folder, by which the map recognises it |
| absent, dismissed | a node that has been silent for 45 s, and one that was removed or declared gone |

| in a process | is |
| --- | --- |
| turn | one pass of a node's event loop. In the journal it also means a lock |
| link | the connection between two nodes, or a worker's to its node |
| piece | a slice of a large message, so that small messages can overtake it |
| shared-memory channel (lane) | two ring buffers between a node and a worker on its machine. A **bell** wakes either side |
| keeper | the library's one thread, which sends for a worker whose own threads are busy |

| in reclaiming | is |
| --- | --- |
| adoption | a hold whose handle came from outside any transaction, such as from an id or a fork. The variable's host must be told of it |
| escort | a second session, on a thread of its own, through which Rust adopts a handle as it deserializes it |
| recount | updating a host's counts of references in slices, after a large variable has been deleted, gone dormant or woken |
| registration | a timestamp that a leader gives to an enrolled connection, and that a commit needs in order to store a reference. A collection may revoke it, unless it is **firm** |
| listed | of a host: recorded by a variable's own host as having stored a reference to that variable |
| cycle suspect | a suspect that may be garbage even though something refers to it |
| collector, period | the part of a host's leader that runs collections, and the time between them: 20 s, or `--reclaim-every` |
| scope | the variables that one collection examines |
| validation, barrier | a host's last answer to a collection, and its record of the variables that transactions used between its snapshot and that answer |
| root | a variable that is kept whatever refers to it: a host's names, an export, a hold, or an armed timer that is not waiting for room |
| lingering | of a session whose connection has been closed, and that lasts for the sake of its handles |
| unheard | a connection that is silent, closed, or has sent nothing for a minute |
| absentee | a host, connection or pair of sponsors that did not answer a collection, so that its references are unknown |
| condemned | of a machine: declared gone for good, by `tessel gone` |
| deposit | the holds of a stopping node's workers, which two other nodes keep until it is back |
| horizon | a host's clock when a connection last used it. The connection cannot hold a later variable there |

| in testing | is |
| --- | --- |
| story | a test that drives the simulator by hand |
| controller (conductor) | the process that runs a benchmark or `tessel torture`, and checks its records |
| place | a machine's index in a benchmark on many machines |
| chain (wreath) | the linked variables with which `tessel torture` tests reclaiming |

These words have more than one meaning:

| word | may mean |
| --- | --- |
| barrier | a read barrier, in a host's scheduler; or a collection's record of what was used |
| batch | calls that commit as one transaction; or just several entries or items that are sent together |
| budget | what a gateway may have in flight; or how many variables a collection may examine |
| claim | taking a job from a work queue; a node's address claim; or the priority that a worker says its call has |
| map | the cluster's map; or a `TMap`, which is a kind of variable |
| release | a worker's word that it knows an outcome; giving up a lock; or a published version of Tessel |
| snapshot | a replica's whole state, on disk or in a transfer; the keys that a batch has read; or the clone of a host's variables that a collection reads |
| suspect | a variable that may be garbage; or, as a verb, what the failure detector does to a peer that does not answer |
