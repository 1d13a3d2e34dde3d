# On a slow link, a large call lost to younger ones for ever

**How it showed.** A transaction of 7 MiB also incremented a variable that another worker incremented 20 times a second,
over links of 10 Mbit/s. It was by far the oldest call, but it had not committed after 27 attempts and 150 s.

**The causes.** Its commit takes six seconds to reach its node and six more to reach the host, and its lock must last
all that time. The gateway's limits on a call grow with each lost attempt. But its worker
[hung up in mid-transfer](large-call-on-a-slow-link.md), which probably began them afresh. With that fixed, the same
run commits at its sixth attempt, after 81 s.

The simulator showed a second cause. A host ended a lease as soon as it suspected the call's gateway, and that limit
never grew. So the call still starved if its machine was silent for half a second every few seconds.

**The fix.** A call that loses its locks to a suspicion gets a *grace* of 400 ms for its next lease at that host, and
twice as long each further time, up to 5 s (`host/scheduler/leases.rs`). Also, a gateway no longer gives up a lock
because it suspects the very host that is asking about it (`gateway/scheduler/leases.rs`).

**The cost.** If the gateway of such a call then really dies, the call's locks last longer by its grace. That is at most
5 s, after five losses by the one call, since a lock that is granted meanwhile does not begin the grace again. The call
still spends several attempts on lengthening its limits. A link that *breaks* during every transfer [still starves it](../small-print.md#known-issues).

**What is still open.** The first story of this bug held the messages of the call's link for 450 ms every four seconds, and the fix
does not make it pass. A link that stands still for that long is replaced, so the commit is lost on its way each time, and the call
starves even with no rival. The story of the fix pauses the call's machine instead, which breaks no link. The first story is kept as
`known_issue_the_oldest_call_commits_though_its_link_keeps_standing_still`, and is expected to fail.

The simulator replaces a link once a message is 200 ms overdue. With that raised to a second, the same story commits at its fourth
attempt, so the break is the only cause left. A real link is ended by the kernel (`STALL`, in `network/dial.rs`). A socket with that
timeout outlasted a loss of its packets for 0.2 s, and not one for a third of a second. A slow cluster's links have a longer timeout.

**The tests.** `the_oldest_call_commits_though_its_commit_takes_seconds_to_arrive`, in `lab/sim/tests/stories/large.rs`,
and `a_host_that_asks_about_a_lock_is_not_taken_to_be_down`, in `gateway/scheduler/admission/tests.rs`.
`a_dead_gateways_locks_last_for_one_grace_though_its_call_is_granted_another`, in `host/tests.rs`, shows the bound.
