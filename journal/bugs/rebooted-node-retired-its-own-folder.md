# A rebooted node retired its own folder

**Found by** an outside test of the core. After a planned stop and reboot of six nodes or more with no firmware ids, a node exited, saying that it had "since been started elsewhere". Its hosts stayed unserved.
One reboot beside a stall of half a second did the same.

**The cause.** Such a node makes a tentative claim, dials its peers with that, and confirms a higher one once one host's replicas have answered. A peer that heard of the higher claim before it read the hello
refused the hello as superseded. The node obeyed, though the later claim was its own. Dialling is in the driver, so the simulator could not see it.

**The fix.** A dial remembers the claim in its hello. If the node's claim has changed since, it ignores that refusal and dials again. A folder that really has been replaced is refused the second time too,
and obeys then. A refused dial makes no link, so the node gains nothing meanwhile. Putting the generation in the refusal would also do, but that needs a new format, and so would not work beside nodes of 0.5.

**What it cost.** Such a link comes 50 ms later.

**The test** is `a_node_gives_way_only_when_its_present_claim_is_refused`, in `tessel-cli/tests/processes/rebooting.rs`. It plays the peer to a real node.
