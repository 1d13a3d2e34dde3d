# `remove --gone` was refused during an election

**Found by** tests of real processes, which had to repeat the command.

**How it showed.** Just after a node's death or an override, the command said that hosts "would not be served" without the node. A moment later it succeeded. The manual gives the two commands back to back.

**The cause.** It looked once, and took a host with no leader for one that could have none.

**The fix.** It looks until each of the node's hosts has a leader, or its `--timeout` ends. So a refusal for a host that cannot elect one now takes that long.

**The test.** `a_node_is_declared_gone_though_its_hosts_have_yet_to_elect_leaders`.
