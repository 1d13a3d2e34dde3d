# An override enrols a worker that has said goodbye

**Found by** an outside test of [enrolling again](../enrolling-again.md), in two runs of two. A worker on a machine with no node changed nodes once, and exited cleanly.
After an override that lost nothing, its variables stayed on disk until `tessel gone`. 0.5 did not have this leak.

**The cause.** The first gateway keeps the closed connection for five minutes, and through any outage, and never hears the goodbye. `Holds::direct_enrolments` then enrols it again.

**It is open.** That gateway cannot tell such a worker from a paused one, whose variables it must keep.

**The test** is `known_issue_an_override_enrols_no_worker_that_has_said_goodbye`, an expected failure.
