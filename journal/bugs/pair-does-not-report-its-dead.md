# A pair took 45 seconds to replace its dead member

**Found by** an outside test of membership.

**How it showed.** A pair restarted, and a node joined. Half a minute later nothing had been rebuilt, and one more death stopped the cluster.

**The cause.** A leader reported only its silent followers, and a member that is logged out is no follower. The restart was first blamed, but it only reset the controller's own count.

**The fix.** A leader also reports a member that is logged out and does not answer. It costs nothing.

**The test.** `a_pair_that_has_restarted_takes_a_spare_in_place_of_its_dead_member`.
