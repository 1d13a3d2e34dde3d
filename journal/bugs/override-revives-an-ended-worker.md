# An override enrols a worker that has said goodbye

**Found by** an outside test of [enrolling again](../enrolling-again.md), in two runs of two. A worker on a machine with no node changed nodes once, and exited cleanly.
After an override that lost nothing, its variables stayed on disk until `tessel gone`. 0.5 did not have this leak.

**The cause.** The first gateway keeps the closed connection for five minutes, and through any outage, and never hears the goodbye. `Holds::direct_enrolments` then enrols it again.

**The fix.** That gateway cannot tell such a worker from a paused one, but the host that logged the goodbye can. It now keeps the goodbye of a worker that has reconnected and whose machine has no node,
in the set that 0.5 has for late goodbyes, and ignores a gateway's enrolment of such a session (`MoversGoodbyesAreKept`). No message or log entry is new.

To tell the old gateway would need a new message, which that node could miss. To keep every goodbye would fill the set with workers that cannot leak.

**What it cost.** Such a worker's exit logs one more small mutation at each of its hosts. A host keeps at most 65,536 goodbyes, and beyond that each replaces another.

**What is left.** A host of 0.5 keeps no such goodbye. Nor does a host that learns of the goodbye by asking, or whose override loses it.

**The test** is `an_override_enrols_no_worker_that_has_said_goodbye`.
