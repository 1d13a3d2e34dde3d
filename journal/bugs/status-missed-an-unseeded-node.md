# A move's line in `status` left out a node that lacked `--peers`

**Found by** a test of old folders, which failed about one time in eight on a busy machine.

**How it showed.** The line named nodes 2 and 3, though the move also needed node 4.

**The cause.** A leader that has heard of such nodes asks only those. It had asked node 4 only if the order to move came before their answers.

**The fix.** `status` adds the machine's other nodes that themselves say they lack `--peers`. It costs nothing.

**The test** is `nor_if_the_first_node_to_get_the_new_peers_had_no_replica_then`, unchanged.
