# Large reads broke a link between nodes for ever

**How it showed.** 96 calls on one node each read 100,000 counters of another node's host, over a link of 200 Mbit/s.
The link broke, and broke again each time that it was made, even once it was fast.

**The cause.** A link was broken once 64 MiB of requests were waiting for it. The gateway limited the bytes of its
commits, but not of its queries or watches. After a break it sends them all again at once, which broke the link again.

**The fix.** A request that does not fit is handed back, as an answer that does not fit already was (`pieces/mod.rs`).
The link sends a probe with that request's id in its place. The gateway takes the probe's answer to mean "ask again in a
moment". That needs no new message, and nothing from the driver.

A commit is never handed back in this way, because a late answer to a probe could have it sent twice. The stream takes
commits even when it is full, since the gateway limits those itself (`gateway/transport/bulk.rs`).

Counting queries in that limit was rejected. A query may wait for a lock long after it has left the link, and would
then keep out the commit that it is waiting for.

**The cost.** Each request that does not fit costs a small round trip every 10 to 50 ms until it does. Reads this
wide can still make a starved node's turns so long that it loses its lead, which is a separate fault. With the nodes
and readers all on six cores, the 96 reads ended a second after the link was made fast. On four cores they took 53 s
more, and on two, eight had not ended a minute later. No link broke in any of those runs.

**The tests.** `requests_that_overflow_their_stream_are_handed_back_and_the_link_lasts`, in `pieces/tests.rs`, and
`a_request_that_its_link_had_no_room_for_is_sent_again_after_a_pause`, in `gateway/transport/tests.rs`.
