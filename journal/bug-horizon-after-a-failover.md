# After a failover, a silent worker keeps later garbage

**How it showed.** A worker was paused, and its node was restarted. Another program then made variables, their
host changed its leader, and that program exited. The variables stayed on disk for as long as the worker was
paused (P5), though it could never have had them.

**The cause.** A silent worker keeps all that was born before its horizon, which is the host's clock when it
last got a reference there. Horizons are only in the leader's memory. So a new leader has to set each to the
start of its own term (`Participant::direct`).

**Open.** No fix was tried. A leader could log the horizon of a session that it finds silent. It must then
durably withdraw that before it gives the session another reference, or a later leader would delete a variable
that is in use. That needs a new mutation and a safety rule.

**The test.** `known_issue_a_silent_worker_keeps_no_later_garbage_after_a_failover` in
`lab/sim/tests/reclaiming/leaks.rs`.
