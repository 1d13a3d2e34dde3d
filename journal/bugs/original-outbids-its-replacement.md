# An original with a slow clock outbid its replacement

**How it showed.** Seed 1421 of `--twins --reshape`, at `188b79f1`: node 2's latest process exited as superseded. No answer was wrong.

**The cause.** The guess was that two replacements within a second had confused the claims. They had not. The original had just restarted
with a wall clock that was behind, and was still waiting for a dead peer, so it had taken no part. Its replacement passed for a restart in
place. A run that has taken no part outbids a greater one, unless that one is younger. But it waited to hear the rival's age only if its own
wall clock already suggested that. So it outbid the live replacement at once, which had taken part and had to stop.

**The fix.** A run always waits for a peer to give the rival's age. Its own wall clock counts only if that age is zero, which a peer
also reports when it cannot tell.

**What it cost.** One round trip before a run outbids another. A peer dates a run from its first message. So if a dead run's first
message is delayed past the start of a successor that has both an old disk and a slow clock, that successor now stops, and must be taken
back. No peer can tell that history from the one above.

**The test.** `an_original_that_is_still_waiting_gives_way_to_its_replacement`, in `node/src/fencing.rs`.
