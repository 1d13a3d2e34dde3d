# Requests piled up between a node's turns

**How it showed.** Four workers, on four of five nodes, each sent reads of 3,000 keys to the fifth and cancelled them at once.
The fifth node grew by 330 MB a second, and had passed 3 GB when the run was stopped. All its other requests waited behind those.

**The cause.** A turn [serves only so many keys](wide-request-in-one-turn.md), and leaves the rest in a queue. But each turn went on
reading from every link, so TCP no longer slowed the senders. Nor did their gateways, since a cancelled read uses none of the budget.

**The fix.** At most 2,097,152 keys, in at most 65,536 requests, wait for a later turn. A turn serves any excess, as it used to serve
everything (`serve_requests` in `node/mod.rs`). Under the same flood the node now stays below 280 MB.

**The cost.** Beyond those limits a turn is again as long as its input makes it. No format changed.

**The test.** `only_so_many_requests_wait_for_a_later_turn`, in `lab/sim/tests/stories/large.rs`.
