# A node's port stayed taken while a forked child lived

**How it showed.** `a_joiner_that_lost_its_folder_before_it_ran_comes_back_on_an_empty_one` failed in 4 of 16 runs
of its suite on a busy machine. Its second node had exited with "Address already in use", though the first had let go of the port.

**The cause.** A node only closed its listening sockets, and a socket listens for as long as any process has a descriptor for it.
Another test was starting a child just then, and a child has all its parent's descriptors until it calls `exec`.
A program that forks without `exec` could likewise not open its node again at the same address while the child lived.

**The fix.** A listening socket is shut down when it is dropped, which holds for every process that shares it. A folder's lock
was already released in that way. A process that is killed drops nothing, so its children still keep its port and its folder.

**What it cost.** Nothing.

**The test.** `a_dropped_listener_frees_its_port_though_a_child_shares_its_socket` in `crates/tessel-node/src/network/tests/links.rs`.
