# Absent sponsors keep garbage that they never referred to

**How it shows.** A worker has [sponsors](../sponsors.md), and holds one variable on host 1. Both sponsors lose their
majorities. Another variable on host 1 then becomes garbage, and stays on disk for as long as they are away (P5). The
worker never had it, and goes on running.

**The cause.** Host 1 lists only the pair of sponsors, and only they know which workers they stand for. A collection that
can ask neither cannot find those workers, so it must keep whatever they might hold (the rule `AbsentSponsorsKeep`).

**Open.** No fix was tried. A third sponsor would only make it rarer. To end it, each host would have to list the workers
themselves, which is the cost that sponsors were built to remove.

**The test.** `known_issue_garbage_is_deleted_while_both_sponsors_are_away`, in `lab/sim/tests/reclaiming/sponsors.rs`, is
expected to fail. It also shows that the garbage goes in the same outage if no such worker has used the host.
