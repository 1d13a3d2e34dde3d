# The simulator took the replay of a large log for a spin

**How it showed.** A node with 600 entries of 300 KB in its log was restarted. The simulator stopped with "an idle
process's timer does not move forward", though the node was working as it should.

**The cause.** The check allowed 100 turns in a row that had no input and asked to run again at once. But a replica
applies only 256 KiB of its log at a time, on purpose, and asks for the next turn at once.

**The fix.** A turn in which a replica's applied index rose starts the count again, from one. The limit is still 100, and a node that
has nothing left to apply is held to it as before. A node cannot use this to spin for ever, since each further entry
takes an input from its disk or a peer.

**What it cost.** Nothing outside the simulator.

**The tests.** `replaying_many_large_entries_is_not_taken_for_a_spin` in `lab/sim/tests/stories/large.rs`, and
`a_process_that_spins_once_its_work_is_done_is_noticed` in `lab/sim/src/world/agenda.rs`.
