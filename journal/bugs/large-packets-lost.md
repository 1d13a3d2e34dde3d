# Wakes were late while a node lost its large packets

**How it showed.** One node's packets of over 1,000 bytes were dropped, as with a wrong MTU. Wakes took up to
9.7 s (P4), some of them through a healthy node.

**The cause.** Connections open, and heartbeats and pings pass, so the node seems healthy, and neither its workers nor
its leads move. But a large message jams its connection until that is replaced, and is then sent again in the same way.

**The fix.** A link that stalls, and can be made again at once, sends only packets of 512 bytes for a while, from
both ends (`network/links.rs`). TCP does the like for a black hole (RFC 4821), but only if the machine is set up for it, and after
seconds. Each piece is written with `MSG_EOR`. A small MSS would not do, since the kernel joins segments until the device
sends them. Going round the link was the other choice, but every path to such a node has the same fault.

A TLS handshake between nodes always goes in small packets. The first version kept them small for a minute after any stall, so one cut
of 0.9 s took large commits from 116 to 14 MB/s for that long. The first spell now lasts 2 s. It grows to 8, 32 and 60 s only if the
link stalls again soon after it has gone back to large packets.

**The cost.** Such a link makes one system call for each 512 bytes. It does so needlessly for 2 s after a short cut, or any other stall. While
the fault lasts, each of the node's links stalls for about half a second after each spell.

**Open.** A wake that meets two such stalls in a row can be late (`known_issue_a_message_that_crosses_two_such_links_meets_one_stall_at_most`).
A worker's own connection never sends small packets (`known_issue_a_worker_is_served_on_a_path_that_loses_large_packets`).

**The tests.** `large_messages_pass_on_a_path_that_loses_large_packets` and the three after it, in `tessel-node/src/network/tests/links.rs`, use
real sockets where they need packets. They replace a story in the simulator, which could only drop large messages whole. They have no time
limit, so the wake's second is checked by `lose_large_packets` in `lab/checkers/promises`.
