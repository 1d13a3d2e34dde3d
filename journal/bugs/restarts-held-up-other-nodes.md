# Nodes that kept restarting held up the starts and moves of others

**How it showed.** In the simulator, with flushes of 100 ms, four nodes restarted five times a second each. A node that shared no host with them then took 9 to 13 s
to start, and with faster restarts it never did. A move of a host that had no replica on them did not end either. No answer was wrong.

**The causes.** Questions and answers [carry the runs of all nodes](moved-host-forgot-a-replacement.md), so every start is heard of far away.

- A question or an answer waited until the *latest known* run of each node that it named was on disk. If some node started during each save, that never came.
- A leader begins its [briefing](newcomer-and-original.md) again whenever it hears of a later run, of whichever node.

**The fix.** A message waits only for the runs that it carries, and a repeat with later runs does not take its place (`LaterRunsAreNotAwaited`). So it waits for two saves
at most. That mends the starts.

**The cost.** A node may hold two questions and two answers from each peer for each host, and not one. No format has changed.

**The fix for moves.** Only a later run of one of the host's own nodes begins a briefing again. Any other run can join only after a change of configuration has named
its node, and that begins one anyway.

**The tests.** `a_node_starts_while_others_restart_faster_than_runs_are_saved` and `a_move_ends_while_other_nodes_keep_restarting`, in
`lab/sim/tests/twins.rs`.
