# A joiner that dies at once leaves its new host waiting for it

**How it showed.** A joining node was killed just after it had ordered its followers to [save its host's first state](joiner-lost-before-serving.md).
Two of the three replicas were up, and the host was not served. No backup could be taken, and `tessel remove --gone` was refused. The other hosts
were served, and nothing was lost.

**The cause.** A new replica cannot tell that it is new, so like any that has restarted it waits until all the others have answered it. The joiner never did.

**Why it is open.** The order could tell the followers not to wait for the joiner. But an order may arrive late. Suppose that the joiner and one follower
have committed, that the other follower has missed it all, and that the first then loses its disk. Told not to wait, the two followers would serve an empty host.

**The way out.** The host is served once the joiner is started again, on its own folder, or on an empty one with `--join` or `--peers`, or after
`tessel override --gone`. Each was tried after a kill at four points of the join. A joiner that died even before its orders, and has lost its folder,
needs `tessel refound`. `tessel status` says which case it is.

**The test.** `known_issue_founded_followers_serve_a_new_host_whose_home_is_dead` in `crates/tessel-core/src/replica/tests/coming_back.rs`.
