# Wakes were late while a node lost its large packets

**How it showed.** One node's packets of over 1,000 bytes were dropped, as with a wrong MTU. Wakes took up to
9.7 s (P4), some of them through a healthy node.

**The cause.** Connections open, and heartbeats and pings pass, so the node seems healthy, and neither its workers nor
its leads move. But a large message jams its connection until that is replaced, and is then sent again in the same way.

**The fix.** A link that stalls, and can be made again at once, sends only packets of 512 bytes for the next minute, from
both ends (`network/links.rs`). TCP does the like for a black hole (RFC 4821), but only if the machine is set up for it, and after
seconds. Each piece is written with `MSG_EOR`. A small MSS would not do, since the kernel joins segments until the device
sends them. Going round the link was the other choice, but every path to such a node has the same fault.

**The cost.** Such a link makes one system call for each 512 bytes. It does so needlessly after a short cut, or any other stall. While the
fault lasts, each of the node's links stalls for about half a second, once a minute, and a wake that meets two such stalls in a row can
be late. A TLS handshake is not sent in small packets, so a node that uses TLS is
[cut off](bug-parked-on-a-node-that-is-cut-off.md) instead. Nor is a worker's own connection.

**The test.** `large_messages_pass_on_a_path_that_loses_large_packets`, in `tessel-node/src/network/tests/links.rs`, drops
large packets on a real socket. It replaces a story in the simulator, which has messages but no packets, and so could only drop
large messages whole.
