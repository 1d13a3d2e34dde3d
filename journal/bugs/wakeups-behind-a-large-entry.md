# Some wakeups still waited for a large entry

**How it showed.** `tessel torture --overload --seconds 120` had wakeups of 1.8 s with seeds 1 and 3 (P4), and a run on
starved cores had one of 1.9 s. Each was while slow links carried a commit of 8 MB to the replicas of the changed key's
host. Other calls that were parked on the same key had woken in time.

**The causes.** A commit across hosts returns before its decision is durable. If large entries are ahead of the decision,
the leader [tells the key's watchers at once](../fault-runs.md#large-commits). That missed two cases.

- It told only the watches that were set by then. A call that parked just afterwards, on a read from just before, waited
  for the log. So did a consumer, whose watch is set up to 250 ms after it parks. This fits the runs above.
- A decision that was logged just *before* a large commit could share its entry, and was durable no sooner. The simulator
  showed this one.

**The fix.** The leader keeps what it has told until the decision is durable, and tells each new watch too
(`NewWatchesHearOfDecisions`). A part of 1 MiB or more starts a new entry (`LargePartsStartAnEntry`). The first also
ends the known issue that a wakeup waited if the host had to log its node as a new subscriber.

**The cost.** Such a part may cost one more entry. While large entries are in its log, a leader keeps a small record for
each key of each commit that is decided. No format has changed.

**Open.** A new leader serves only once a majority has its whole log. So if the leader fails while a follower lacks a large
entry, wakeups wait for that entry to cross the link, which takes 6.7 s for 8 MiB at 10 Mbit/s. No fix was tried. The new
leader would have to tell watchers of commits that it cannot yet show to be durable.
`known_issue_a_wakeup_after_a_failover_does_not_wait_for_a_large_commit` is expected to fail.

**The tests.** `new_watches_hear_of_decisions`, `large_parts_start_an_entry` and
`a_wakeup_does_not_wait_for_a_large_commit_to_cross_a_slow_link`, in `lab/sim/tests/stories/large.rs`.
