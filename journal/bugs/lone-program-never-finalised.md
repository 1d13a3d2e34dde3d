# A program whose node has no port was never finalised

**Found by.** an outside test of upgrades

**How it showed.** Its folder stayed at its first format, so it lacked the fixes that wait for finalising, and two
releases later could not be opened.

**Cause.** `tessel upgrade finalise` needs a port.

**Fix.** Such a node finalises as it opens.

**Cost.** That program cannot go back to the last release without a copy of its folder.

**Test.** `a_node_with_no_port_finalises_its_own_upgrade`.
