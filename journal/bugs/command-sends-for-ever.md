# A command could wait for ever to send to a paused node

**How it showed.** By reading, and then in a test. A command that sent a paused node more than its sockets could hold waited until the node ran again, whatever
its `--timeout`. Only `tessel backup` and `tessel dump` send so much, when they list many thousands of undecided commits.

**The cause.** The commands' own connection to a node (`Line`) had a time limit for reading, and none for writing.

**The fix.** It has the same limit for both.

**The cost.** None.

**The test.** `a_large_request_to_a_paused_node_times_out`, in `crates/tessel-node/src/probe.rs`.
