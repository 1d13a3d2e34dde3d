# A node that moved renamed the neighbour that stayed

**Found by** an outside test of the core.

**How it showed.** Machine a had two nodes, and one of them was moved to b. The other then had b's name too, so the map showed one machine,
and b confirmed commits alone. They were lost with its disks.

**The cause.** The fix for L46 takes a new identity at the same host name for a renamed machine, and renames the neighbours too. It compared the
addresses in the directory, which did not have the node's new address yet. Its unit test recorded the address first, and the tests on real processes named their machines.

**The fix.** The addresses come from the node's own map, which has every claim that it has heard.

**The cost.** None.

**The test.** The unit tests in `placement/src/whereabouts.rs` now keep the new address from the directory.
