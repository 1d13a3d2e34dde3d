# A paused worker whose node restarts keeps garbage that it never held

**How it showed.** One worker made 1,000 variables, and later dropped them. Another, which had never had any
of them, was paused, and its node was restarted. The garbage left memory, but stayed on disk for as long as
that worker was paused (P5). Through its sponsors it could do the same on a host that it had never used.

**The cause.** Only a worker's gateway knows what it holds, and only in memory (`reclaim/holds.rs`). Once that
is lost, a collection must keep everything that was born before the worker's horizon.

**Open.** No fix was tried. Holds would have to outlive one gateway. A node that stops cleanly could save
them. To cover a crash, every new hold would have to be replicated before the program gets its reference,
which would slow every read of a handle.

**The tests.** `known_issue_a_paused_worker_whose_node_restarts_keeps_only_what_it_held` and
`known_issue_a_silent_sponsored_worker_keeps_nothing_on_a_host_that_it_never_used`, in
`lab/sim/tests/reclaiming/leaks.rs`.
