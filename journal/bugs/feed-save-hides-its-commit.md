# A feed's `save` raised `Timeout`, and was applied

**Found by** an outside test of the Python client.

**How it showed.** A few of each hundred saves that ran out of time were applied, so their transactions did not come again.

**Cause.** The clients dropped the save's future at the limit. `seek`, `feed` and `drop_feed` did the same.

**Fix.** At the limit, the transaction inside is stopped as any other is (`limited.rs`), and gives `InDoubt` if its commit was on
the way. Go, Java and TypeScript also let a body call `save` or `seek`, which stood though the body failed. That is now `Misuse`.

A seek that ends in doubt has not moved its reader, so the feed fetches nothing more until a seek succeeds. At first the limit also
stopped the read by which a failed `feed` undoes its subscription, which left the consumer behind.

**Cost.** `feed` may return up to a second after its limit. Once `drop_feed` has committed, it waits for every host.
[Later fixes](feed-interrupted-in-python.md) cover Python's interruptions.

**Tests.** `test_a_save_that_runs_out_of_time_says_truly_whether_it_was_applied`, and the case "a body cannot save a position apart
from its transaction".
