# A wakeup waits behind a large answer on its worker's connection

**How it shows.** A worker behind a link of under a megabyte a second has one call parked, while another reads 4 MB. A
commit changes what the parked call read, and it reruns almost 6 s later (P4). At 50 Mbit/s, an answer of 7 MB would
be enough to make it late.

**The cause.** A node wrote a worker's responses to one stream, whole and in order. Between nodes, large messages
travel in [pieces](../pieces.md) that small ones overtake, but a worker's connection had nothing like that.

**The fix.** Over TCP, a worker of 0.4 asks for large answers in pieces, and acknowledges them (`base/src/pieces/responses.rs`).
The window is that of the links between nodes. A wakeup whose prefetched answers are large goes without them.

**The cost.** An answer of over 32 KiB is copied twice more, and its first 128 KiB wait for an acknowledgement. That was not measured.

**Open.** Requests still go whole, so a call that parks just after a large commit has left waits for that commit to cross.

**The tests.** `a_wakeup_overtakes_a_large_answer_on_a_slow_link`, in `crates/tessel/tests/library/faults.rs`, and the one in that module.
