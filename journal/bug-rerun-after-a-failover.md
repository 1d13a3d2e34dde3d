# A failover just after a commit reruns a parked call for nothing

**How it showed.** A commit across two hosts returned. A call read one of its variables and parked, and that
host's leader was killed before a follower had its record of the decision. The call was rerun with the reason
`conflict`, and saw the same value (P4).

**The cause.** The next leader inherits the commit as undecided, and reports the key's version from before it.
The gateway cannot tell that from a write which was lost with its leader, and after which the call must rerun
(`Report::wake_reason` in `gateway/parking/watches.rs`).

**Open.** Three fixes were considered, and none was built. If the leader reported nothing under an inherited
intent, an earlier change to the key would wake no one for as long as the commit's other host was down. If the
read counted as durable, a decision that came back with a later timestamp would wake the call as if by a new
commit. A flag on the report, which says that a decision is still to come, avoids both. But it changes the
wire format, and is not enough for a counter with several inherited intents, or if the timestamp changes. A
needless rerun does less harm than a missed wake.

**The test.** `known_issue_a_failover_just_after_a_commit_across_hosts_wakes_no_one` in
`lab/sim/tests/wakeups.rs`.
