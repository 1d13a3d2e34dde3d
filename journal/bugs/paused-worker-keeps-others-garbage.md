# A paused worker whose node restarts keeps garbage that it never held

**How it showed.** One worker made 1,000 variables, and later dropped them. Another, which had never had any
of them, was paused, and its node was restarted. The garbage left memory, but stayed on disk for as long as
that worker was paused (P5). Through its sponsors it could do the same on a host that it had never used.

**The cause.** Only a worker's gateway knew what it holds, and only in memory (`reclaim/holds.rs`). Once that
is lost, a collection must keep everything that was born before the worker's horizon.

**The fix, for a clean stop.** A node's last act is to end its workers' connections, and *deposit* their holds with two other
nodes (`reclaim/deposits.rs`). Those return the deposit once the node is back, and it then answers for them as closed connections.

**Why that is safe.** A connection that has ended gets no more references, so its holds are final, and stay true whenever
and however often they are returned (the rule `DepositEndsConnections`). A connection is deposited whole or not at all. A gateway
that accounts for a connection also vouches for its commits in flight. So it deposits no holds while any commit that stores a
reference is undecided (`DepositWaitsForCommits`). A deposit that is lost leaves its connections silent, as before.

**What it cost.** A clean stop takes one more round trip, and at most 250 ms more, during which workers get no answers. A deposit
is at most about 2 MB. Nodes have a new request.

**Still open.** A crash loses the holds. To cover that, every new hold would have to be replicated before the program gets
its reference, which would slow every read of a handle. So does a clean stop if a commit cannot be decided, if both other
nodes restart before this one is back, or beyond about 4,000 connections or 65,000 scattered holds, where the quietest go first.

**The tests.** `a_paused_worker_whose_node_restarts_keeps_only_what_it_held` and
`a_silent_sponsored_worker_keeps_nothing_on_a_host_that_it_never_used` in `lab/sim/tests/reclaiming/leaks.rs`, and the stories in
`deposits.rs` beside it. `known_issue_a_paused_worker_whose_node_crashes_keeps_only_what_it_held` shows what is open.
