# A replica that was seconds behind counted as fit

**Who found it.** An outside test of the operator's tools.

**How it showed.** On a link of 1 Mbit/s a replica was 9 to 17 s behind, while `tessel status` said healthy and `tessel upgrade wait` passed. The next stop of a node stalled the host for 20 s or more.

**The cause.** A follower judged its own lag, by how long ago it had heard of a commit that it now had. But that word queues behind the entries, so it took old news for new.

**The fix.** A leader keeps its commit index of two seconds ago, and names each follower that has not acknowledged that much. A probe asks for those with `Request::Laggards`, and `Survey::unfit` counts them as lagging.
That needs only a leader of 0.6, so it works in the middle of an upgrade too.

**What is left.** `/ready` goes by the node's own report, and still passes. A verdict that the leader sent to the follower would wait in the same queue.

**What it cost.** One more request in each probe, and 41 numbers for each leader.

**The tests** are `a_leader_names_a_replica_that_is_seconds_behind_on_a_narrow_link` and `a_follower_has_caught_up_once_it_is_where_its_leader_was_when_it_came_back`.
