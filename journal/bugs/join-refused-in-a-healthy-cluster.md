# A join was refused in a healthy cluster

**How it showed.** Eight nodes on two new machines joined a cluster of one machine, all at once. Nothing had failed, but in one of nine runs a node
exited with "fewer than three of the cluster's machines are running". So did a program that joined as a node while the only node of
another machine was restarting. The error then advised `tessel remove --gone`, which cannot be undone.

**The cause.** The [refusal of a join during an outage](host-on-two-of-three-machines.md) took one unanswered call for an outage.
A node does not answer while it restarts. Nor does it while it joins, though another joiner may already have given it a follower.

**The fix.** A joiner that lacks a third machine asks again for 20 seconds, and only then gives up (`apply` in `open/directory.rs`).
It is not yet a member, so no other node waits for it meanwhile.

**The cost.** In a real outage the refusal comes after 20 seconds, and not at once. A restart that takes longer is still taken for an outage.

**The tests.** `a_join_waits_for_a_machine_that_is_restarting` and
`a_program_is_told_why_its_join_is_refused_and_can_use_the_same_folder_later`, in `processes/joining.rs`. Both fail without the fix.
