# A long turn deposed the leader, and the next leader repeated it

**Who found it.** Outside tests of 0.5 at its limits.

**How it showed.** Nodes stood still for up to 7 s, and leads moved up to 38 times. It took a batch of jobs for thousands of parked claims, a new leader of millions of maps,
the sweep or a failover of over half a million watches, the exit of a worker with 40,000 parks, or millions of exports that ran out together.

**The cause.** `Scheduler::free_job`, `Purger::new`, `Watches::sweep`, `Watches::on_new_leader`, `Gateway::handle_left` and `expired_exports` each did all their work in one turn, and heartbeats leave only between turns.

**The fix.** One has an index, and the others go on only while an allowance of counted steps lasts. So do the waking of a crowd and the dropping of a session's pins.
[Bounded turns](../bounded-turns.md) has the design, the figures, and the loops that remain.

**The cost.** In a turn whose claims have passed over 8,192 reserved jobs, a claim may miss a job that was put or released in that same turn, and then gets a later job or waits 10 ms more.
After a failover, a host's watches are set at 8,192 for each round trip, while it already serves writes. So a call that has long been parked among hundreds of thousands can wake over a second after such a write,
where the write itself used to wait. A dead worker's parks and pins are counted for a little longer.

**The tests** are those of `lab/sim/tests/turns.rs`, which `scripts/limits` runs, `gateway/src/parking/tests.rs` and `host/src/tests/spare_jobs.rs`.
