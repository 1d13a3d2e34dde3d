# The simulator excused a range's wakeup with no fault

**Found by** a review of the checks. Since `aedad2b8`, a call that was parked on a range could be woken by a commit that had returned before
the call began. The reason given was a deposed leader, but the check never asked whether there was one. So a healthy cluster could have
given stale ranges to calls that then parked, and no seed would have failed.

**Fix.** The history notes each answer that reaches a worker from an earlier term than its host's latest. The excuse now needs such an
answer to have reached the call's own worker, between the call's start and its wakeup. Asking only for some fault would have been
both too wide and too narrow, because one node's pause does not count as trouble.

**Test.** `only_a_deposed_leader_excuses_a_wakeup_for_an_earlier_commit` in `lab/sim/src/check/trees.rs` fails with the old excuse. At
`ebe86946`, seed 3663 of `--trees` fails with no excuse and passes with the new one, which confirms its cause.
