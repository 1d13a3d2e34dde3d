# The least delta took the highest count below zero

**How it showed.** In a unit test, a leader voted yes to adding -2^63 to a count of 2^63 - 1, which leaves -1. No
client library sends that delta, because takes that add up to more than a count can hold never succeed. A worker that
speaks the protocol by hand could.

**The cause.** A count must be at least the negation of its delta beforehand. That negation does not fit in 64 bits
for this one delta, and it was rounded down to the highest count (`host/participant/access.rs`).

**The fix.** The part is refused as an overflow.

**What it cost.** Nothing.

**The test.** `no_delta_takes_the_highest_count_below_zero` in `host/tests.rs`.
