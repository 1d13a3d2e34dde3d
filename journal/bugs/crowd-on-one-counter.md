# A woken crowd on one counter stalled its leader

**How it showed.** 48,000 calls were parked on one gate. Once it opened, most of them changed the same two
counters, on two hosts. A leader's event loop stood still for up to 2.8 s, and it lost its lead, with no fault
(P4, P6).

**The cause.** Woken calls bypass admission, so thousands of them are prepared at once. Each leaves an intent
on the counter. A leader examined every intent on that key for each further change, several times over, and
again for each read and each decision.

**The fix.** No question about a key's intents visits each of them any more (`host/participant/intents.rs`). They
are grouped by their access, oldest first, with a count of the writers that have voted. Escrow needs only four
numbers: the sums of the negative and of the positive deltas, the highest floor and the lowest ceiling. It judges
one intent or thousands by those same numbers, so the kernel still has one way to judge (`escrow.rs`). The crowd
now ends with no turn of over 0.25 s of CPU, even on a machine at load 100. Admission did not have to change.

**What it cost.** A key with two or more intents keeps a few small trees where it kept a list. The effect on speed
was not measured. No format changed.

**The tests.** `a_change_to_a_count_does_not_examine_each_of_its_intents` in `host/tests.rs`.
`an_access_fits_exactly_if_all_bounds_hold_in_every_order` compares escrow with a model that tries every order.
