# An old folder at a new address was locked out

**How it showed.** A node that had moved once was started at a third address, on a folder from before that move, while its peers were down. It exited as
superseded at every start, and the cluster stayed down.

**The cause.** It numbered its address claim from the old folder, so the earlier move outranked it. The folder then had the new address, so it never claimed again.

**The fix.** A claim's generation is at least the wall clock's reading, so a later move nearly always outranks an earlier one. If the clock is behind, the next start
claims again: a node whose own claim the directory has not recorded asks its peers for the latest (`tessel-node/src/relocation.rs`). No promise rests on claims any more.

**The cost.** Such a start may wait a second for peers that are down.

**The test.** `an_old_folder_can_take_a_new_address_before_its_peers_are_up` in `tessel-cli/tests/processes/twins.rs`.
