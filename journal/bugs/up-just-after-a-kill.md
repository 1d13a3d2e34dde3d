# `tessel up` failed just after its nodes had been killed

**How it showed.** `killing_every_process_in_mid_load_loses_nothing_and_leaves_nothing_partial` failed once on a busy machine.
The new `tessel up` gave up, because a node's folder was still in use by a process that had been sent `SIGKILL`.

**The cause.** A killed process keeps its ports and locks until the kernel has closed its files, one at a time. The launcher
waited for each node's port, but not for the lock on its folder. It also took a locked folder for that of a node which had not been removed.

**The fix.** The launcher waits for each folder as it does for each port, for about three seconds at most.

**What it cost.** If folders really are in use while their nodes' ports are free, the refusal comes three seconds later for each.

**The test.** `a_launcher_waits_for_a_dying_node_to_unlock_its_folder` in `crates/tessel-launch/src/plan.rs`.
