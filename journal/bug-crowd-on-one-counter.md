# A woken crowd on one counter stalls its leader

**How it showed.** 48,000 calls were parked on one gate. Once it opened, most of them changed the same two
counters, on two hosts. A leader's event loop stood still for up to 2.8 s, and it lost its lead, with no fault
(P4, P6).

**The cause.** Woken calls bypass admission, so thousands of them are prepared at once. Each leaves an intent
on the counter. A leader then examines every intent on that key for each further change, several times over,
and again for each decision (`host/participant/intents.rs` and `escrow.rs`).

**Open.** A trial kept running totals of the deltas and bounds on a busy key. It covered only a part of the
stall, and it adds a second way to judge escrow to the commit kernel, so it was not kept. Woken calls probably
have to pass through admission as well.

**The test.** `known_issue_a_change_to_a_count_does_not_examine_each_of_its_intents` in `host/tests.rs`. With
500 intents on a counter, one more change examines 2,000.
