# A node with a full disk or a slow link could not be drained

**Found by** an outside test of operating.

**How it showed.** `tessel drain` moved no busy host, never gave up, and said that the hosts were being copied.

**The cause.** Each step of a move waited for every voter to catch up, even the leaver. The command took any move whose nodes answered to be under way.

**The fix.** A leaver that trails goes as soon as the learner is ready. A voter that trails and stays need only have the last configuration, which is all that safety
rests on. A follower that takes in under half of what is committed for 30 seconds is replaced. The command counts a replica that is behind and does not gain, or that
waits for a peer, as holding the move up, and names it.

At first a slow leaver lost its vote before the learner was ready. Its report then lapsed, and the move was called off with two voters left. An outside test found that, and also that
a slow node with no spare was taken out of service, which only stopped `new_host`. So was one whose snapshots queued on one link. No time now counts while a snapshot is under way.

**What it cost.** Such a move has two voters for a moment. A follower that takes in more than half is never replaced, since under a full load the slower follower always
loses some ground. A slow follower is not logged out: it answers restarts, and a pair would need an operator after one more death.

**The tests.** `no_drain_waits_for_a_replica_that_trails`, `a_replica_is_replaced_only_if_it_is_far_too_slow`, `test_a_node_whose_disk_is_full_can_be_drained` and
`a_command_waits_for_a_replica_that_is_behind_only_while_it_gains`.
