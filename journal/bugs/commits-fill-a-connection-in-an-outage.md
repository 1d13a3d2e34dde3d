# Commits that waited for a lost host filled their connection

**How it showed.** A process began 9,000 commits for a host that had just lost its majority. Its other calls waited until
those failed, up to 6 s later. If it reconnected meanwhile, the commits were in doubt and could not fail, so its other
calls waited for the whole outage. A few large commits did the same to its other large requests.

**The cause.** A gateway [handed back](blocked-calls-stop-their-process.md) only queries, and commits that it had not admitted. To
refuse the others as conflicts would not do, since a call that had nothing to read on the lost host would rerun again and again.

**The fix.** Every request that waits for a lost host can now be handed back (`hand_back` in `gateway/mod.rs`).

- A commit that has been sent to no host is dropped, and answered `Stuck`. Its call sends an empty query to the commit's hosts,
  which waits or fails as any query does, and only then reruns.
- Any other commit goes on, and is answered `Again`, so its worker asks for the outcome.
- A request for an outcome is answered `Stuck`, and is set aside for a second like a query. It no longer takes the room of its commit.

A worker takes `Stuck` to mean "not applied" only if it answers the commit itself, and never if it answers a `Resolve`.
Safety rests on that rule, `StuckIsNoOutcome`, and on the gateway's, `OnlyUnsentAreHandedBack`.

**The cost.** No message is new, but `Stuck` answers two more requests. A commit that is dropped costs its call one attempt, and an
outcome that was set aside is learnt up to a second late. Small commits are spared both until their connection is nearly full.

**The tests.** In `lab/sim/tests/stories/outages.rs`: `more_unsent_commits_than_a_connection_has_requests_stop_no_other_call`,
`commits_that_are_in_doubt_for_a_whole_outage_stop_no_other_call` and
`a_commit_that_is_handed_back_does_not_rerun_while_its_host_is_lost`.

Ordinary seeds make too few calls to reach these paths. With `--hand-backs` a gateway keeps at most three stuck requests for each
connection, and seeds reach all three paths. That mode excuses one thing: after a fault, a call may fail with `Unreachable` at once,
as [any call beyond the limit may](blocked-calls-stop-their-process.md). Two tests in `tessel-cli/tests/processes/outcomes.rs`
fill a real connection with commits, and check that exactly those whose calls succeed are applied.
