# A joiner that dies at once leaves its new host waiting for it

**How it showed.** A joining node was killed just after it had ordered its followers to [save its host's first state](joiner-lost-before-serving.md).
Two of the three replicas were up, and the host was not served. No backup could be taken, and `tessel remove --gone` was refused. The other hosts
were served, and nothing was lost.

**The cause.** A new replica cannot tell that it is new, so like any that has restarted it waits until all the others have answered it. The joiner never did.

**What would not do.** The order could tell the followers not to wait for the joiner. But an order may arrive late. Suppose that the joiner and one follower
have committed, that the other follower has missed it all, and that the first then loses its disk. Told not to wait, the two followers would serve an empty host.

**The fix.** A joiner takes no part until both followers have saved its run. So if neither knows of any run of it, it has been in no quorum, and after 5 s they go on
without it (`replica/src/rejoin/skipping.rs`). They must be on different machines, and on their own folders.

**What is left.** A joiner that has spoken to a follower, and dies before it has answered both, is like any node that dies while another restarts. The follower that has heard nothing may be on an old disk, and may have confirmed a write with the joiner.
`they_wait_for_a_joiner_that_either_has_heard` loses that write if they go on, so the host must wait. It is served once it is
started again, on any folder, or after `tessel override --gone`. A joiner that died even before its orders, and has lost its folder, needs `tessel refound`. `tessel status` says which case it is.

**The tests.** `founded_followers_serve_a_new_host_whose_joiner_died_before_it_spoke`, and `they_wait_for_a_joiner_that_either_has_heard`. They replace an expected failure
among the replica's own tests, which have no runs.
