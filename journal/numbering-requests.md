# The gateway numbers requests itself

**The problem.** A dozen tables of the gateway keep a request, under its connection and an id that the worker chose. One of them outlived a cancel, and [a worker could stop its node](bugs/count-of-parks-underflowed.md) by using the id again.

| option | what came of it |
| --- | --- |
| Let the count of parks tolerate the mistake. | Tried. It hid the crash from the fuzzer, and the node still stopped. |
| Check, where that one table is emptied, that the request is of the right kind. | Tried. It ended the crash, but each other table would need its own check. |
| Have a cancel clear every table. | Waves and straddles keep callers in lists, so each cancel would search those. The next new table could break the rule again. |
| Refuse an id that has been used. | Tessel's own clients send a request again under its id, and resolve a commit under the commit's. |
| Replace the worker's id by the gateway's. | It needs a second map for each connection, and so another lookup in each request. |
| Add the gateway's number to the worker's id. | Chosen. |

A `Caller` now has a serial, and the connection's table has it beside each open request. Whatever a part keeps of a request that has ended matches nothing. The serial is counted for each connection,
so that the model checker's states do not depend on the order of connections. It is left out of the hash, so that prefetching still finds a request's place before it has a serial.

A stale caller is thus harmless, but could still be a leak. `Gateway::stray_caller` searches the gateway's `Debug` text for one, which covers tables that are added later. The simulator asks it at the end of each run.

**A wrong guess.** Giving an unknown connection the lowest role looked like a change of one word. But the gateway ends some connections before the driver does, as when a node stops. Their commits would have been
refused as a reader's, where the worker expects silence and then asks another node. So such a connection keeps its role until it is closed.
