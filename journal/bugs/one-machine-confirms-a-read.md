# One of two machines confirmed a read by itself

**Who found it.** An outside test of disks and replacements.

**How it showed.** A machine with two replicas was suspended with its clocks, and replaced. On waking it answered a new read with an old value.

**The cause.** A write needed two machines, but a read index needed only a majority. A recovery goes on from the other machine alone, so the two did not meet.

**The fix.** A read index needs the same machines as a write (`replica/src/second_machine.rs`).

**The cost.** None in steady use, since the leader already asked the other machine first.

**The tests.** `a_machine_with_two_replicas_confirms_no_read_by_itself` in the simulator.

**Since 0.5** no cluster has this shape, since [a cluster is on one machine or on at least three](../founding.md). Commit 3eb9b55d has the code and the tests that this page names.
