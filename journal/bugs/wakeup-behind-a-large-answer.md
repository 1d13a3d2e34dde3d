# A wakeup waits behind a large answer on its worker's connection

**How it shows.** A worker behind a link of under a megabyte a second has one call parked, while another reads 4 MB. A
commit changes what the parked call read, and it reruns almost 6 s later (P4). At 50 Mbit/s, an answer of 7 MB would
be enough to make it late.

**The cause.** A node writes a worker's responses to one stream, whole and in order. Between nodes, large messages
travel in [pieces](../pieces.md) that small ones overtake, but a worker's connection has nothing like that.

**Open.** No fix was tried. Large responses would have to go in pieces too, with only a few in the socket's buffer at
once. That changes the protocol between workers and nodes.

**The test.** `known_issue_a_wakeup_overtakes_a_large_answer_on_a_slow_link`, in `crates/tessel/tests/library/faults.rs`,
is expected to fail.
