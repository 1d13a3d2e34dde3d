# After a failover, a silent worker kept later garbage

**How it showed.** A worker was paused, and its node was restarted. Another program then made variables, their
host changed its leader, and that program exited. The variables stayed on disk for as long as the worker was
paused (P5), though it could never have had them.

**The cause.** A silent worker keeps all that was born before its horizon, which is the host's clock when it
last got a reference there. Horizons were only in the leader's memory. So a new leader had to set each to the
start of its own term (`Participant::direct`).

**The fix.** A leader logs a session's horizon (`Mutation::Horizon`) when that session may have gone silent: when the link
to its node breaks, when its gateway does not account for it, and when the leader inherits it. A new leader starts from the
logged horizons. The session's next acceptance withdraws the record (the rule `ContactWithdrawsHorizon`).

**Why that is safe.** A horizon is true when it is logged, and only an acceptance at that host can make it false. Every
acceptance already passes through `note_contact`, which logs the withdrawal. No acceptance is answered until all that was
logged before it is durable, and a confirmation also proves the lead. So any later leader whose log has the horizon but not
its withdrawal knows that no program got a reference in between.

**Overrides.** One with intact folders loses nothing. One that loses the end of a log can lose a withdrawal, and at first a
variable that a silent worker held was then deleted. So the node that is given the order tells the host's other replicas, and each
voids the logged horizons when it next leads. A silent worker then keeps the garbage that was made
up to that moment. The notice is [repeated to the first leader](override-notice-lost.md) that the node follows.

**What it cost.** The log has a new record. After a failover or a broken link there are two for each session that was
affected, and that session's first confirmation waits for a flush. At most 4,096 are logged in one turn, and any others
once a collector finds them silent. A sponsored session has no horizon until a collection finds it silent, as before.

**The tests.** `a_silent_worker_keeps_no_later_garbage_after_a_failover` and the two after it in
`lab/sim/tests/reclaiming/leaks.rs`, and `contact_withdraws_horizon` in `silent_workers.rs` and `sponsors.rs`, and
`overrides_void_horizons` in the first of those.
