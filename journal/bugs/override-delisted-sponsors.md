# After an override, a host stopped listing a live worker's sponsors

**Found by** an outside test of [the fix for lost enrolments](override-freed-a-held-variable.md), on eleven real nodes. A worker's first sponsor lost its record, and its gateway was cut off during the override.
A variable that was made after the recovery, on a host that had lost nothing, was deleted under the worker's handle in three runs of three. 0.5 did that even with no cut.

**The cause.** A collection asked the sponsor before the gateway had enrolled its workers again, and heard of no sessions. It kept its garbage, but still reported the pair as vacant, so the host stopped listing it.
The gateway then repeated only direct enrolments, and the worker trusted its listing for the rest of the host's term. No later collection asked about that worker.

**The fix.** A collection that has any doubt about enrolments finds no pair vacant (`VacanciesAwaitReenrolment`). Its node cannot miss the override, since the news travels ahead of the sponsor's answer.

**What it cost.** A host that lists sponsors keeps all its garbage while any gateway is awaited, and now does so even if their workers have all ended. In a cluster that has ever had an override,
that lasts until the upgrade to 0.6 is finalised. Calls do no more work. A collection that a node of 0.5 leads still has the bug, so [the override is refused](override-beside-the-last-release.md) beside one.

**The test** is `a_host_lists_sponsors_until_their_workers_have_been_enrolled_again`, in `lab/sim/tests/stories/overridden_holds.rs`.
