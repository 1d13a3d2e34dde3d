# A worker came back late after a silent outage

**How it showed.** Twenty parked workers were cut off from every node for 9 s, with their packets dropped and
not refused. They were rerun 1.5 to 2.6 s after the network was mended (P4).

**The cause.** A worker keeps one dial to each address for up to 10 s, because a node that is slow to greet it
may only be busy. But a dial that begins in an outage is still in its TCP handshake, which the kernel repeats
only after a second, and later at longer intervals.

**The fix.** While its handshake is unanswered, a dial starts another beside it every 200 to 400 ms, and takes
whichever ends first. The first is never given up, so a slow link still connects. The name is looked up once
for all of them. A node that is paused or busy is not dialled more often, since its kernel completes the
handshake. All five clients dial through this code. The same twenty workers were then rerun within 0.14 s.

**The cost.** A worker sends about three more SYN packets a second to each address that is silent, and holds
one more socket for each. On a link whose round trip takes over 200 ms, a node may see a connection that
closes at once.

**The test.** `a_handshake_that_is_lost_is_started_afresh_and_a_slow_one_is_not_given_up` in
`crates/tessel/src/link/dial.rs`.
