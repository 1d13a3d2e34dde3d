# A dial that was accepted and never greeted waited for seconds

**How it showed.** A node was paused, and then its machine lost power and came back. A worker's parked call woke 8 s
after the next commit (P4), though the cluster served.

**The cause.** A paused or busy node's kernel completes a dial and acknowledges its hello. The worker then has nothing more to
send, so it draws no reset from the machine that comes back, and waits out the dial's 10 s. [The earlier
fix](dial-in-a-silent-outage.md) covered only the TCP handshake. A dial between nodes had the same flaw. Its wait for a
greeting doubles up to 16 s, and meanwhile the lower node refuses the other's own dial as a duplicate.

**The fix.** Until the greeting, both kinds of dial have the kernel send a keepalive each second. That draws the reset. If the machine
stays silent for 2 s, the connection ends and is dialled afresh. It is below TLS, so it covers that handshake too. Dialling afresh
beside the first try was the other choice, but it would add to the backlog of a node that is only busy.

**The cost.** One small packet a second for each dial that waits for a greeting. A machine that comes back within 2 s of losing power
is noticed within a second, and not at once. A worker can no longer connect over a link whose round trip takes over 2 s.

**The tests.** `a_dial_that_is_accepted_and_never_greeted_is_made_afresh` in `crates/tessel/src/link/socket.rs`, and
`a_dial_that_is_accepted_and_never_greeted_ends_once_the_peers_machine_is_silent` in `tessel-node/src/network/tests/links.rs`.
