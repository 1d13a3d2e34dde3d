# Some wakes were late under overload

**How it showed.** With 520,000 calls a second offered to 8 nodes on one machine, four times their capacity,
632 wakes took over a second (P4). Two other runs had a few. [The list](bugs.md#not-explained) has the
figures.

**The cause.** It is not known. Long turns of the event loop are suspected, as with [wide
transactions](bug-wide-request-in-one-turn.md) and [a crowd on one counter](bug-crowd-on-one-counter.md). In
that benchmark the load generator's own backlog also takes most of the machine.

**Open.** It has not been reproduced. Nine more runs of real processes did not show it. Nor did the simulator,
with 24 nodes at four times their capacity, on slow cores and on a slow network, and with 96 or 768 consumers
parked on the flooding workers. The slowest wake there took 622 ms. But the simulator charges the same for
every input, so it has no long turns.

**The test.** There is none that fails. `a_light_worker_is_served_and_woken_promptly_beside_a_flood` in
`lab/sim/tests/overload.rs` is the nearest, and passes.
