# A parked call was never woken after an override

**How it showed.** A host came back from two old disks after `tessel override`, and so in a lower term than a
gateway had last heard of. A call that was parked through that gateway slept through every later commit (P4),
and so did any call that parked on the same key afterwards.

**The cause.** There were three. A watch ignored any report from a lower term than its last. A gateway that
had only parked calls never looked for the new leader, which did not announce itself, since its old disk did
not list that subscriber. And a host that came back in the very term that the gateway knew was not taken to
have a new leader, so its watches were not set again.

**The fix.** A watch forgets its last report when its host has a new leader. A gateway whose link to a leader
breaks searches for the next one, if it has watches there. A leader that is found after a search of over a
second counts as new, whatever its term. A gateway that never noticed its link to the old leader break still
did not search, which was [a bug of its own](no-wake-after-a-power-cut-and-an-override.md).

**The cost.** While a host is down, each gateway with calls parked on it probes its replicas, at most every
400 ms after the first second. So a new call through such a gateway may fail as `Unreachable` after 1 s and
not 5, once the host has been down for 5. After a long search the watches are set again, which wakes no one.

**The test.** `a_parked_call_wakes_after_an_override_has_lowered_its_hosts_term` in
`lab/sim/tests/wakeups.rs`, and `a_leader_that_is_found_after_a_long_search_counts_as_new_whatever_its_term`
in `gateway/transport/tests.rs`.
