# A parked call was not woken after a power cut and an override

**How it showed.** The story of [the earlier bug](no-wake-after-an-override.md) was told again in the
simulator, with the host's machines losing power where before their processes were killed. The parked call
slept through a commit (P4).

**The cause.** The new leader's old disk does not list the gateway as a subscriber, so it announces nothing. The
gateway would search if its link to the old leader broke. But a machine that loses power closes no connection,
an idle link was never tested, and a parked call sends nothing.

**The fix.** Once a second a gateway listens for each node that leads a host which is parked on
(`Route::listen_for`). The failure detector pings a node that is silent. If it is suspected, or the ping shows that the link
has broken, the gateway searches until it finds a leader.

Probing the host itself was tried first. It gave each leader two messages a second for each watching node, and failed
`parks_cost_nothing_for_a_day_and_then_wake`. The other choice was for an overridden host to announce itself to every node. But
any of its replicas may be the next leader, so all would have to remember the override.

**The cost.** At most one ping a second goes from a gateway to each such node.

**Open.** The gateway takes up to a second to miss the old leader, and believes a lower term only after a second's search. So a wake is
late, by under a second, if the machines are back and overridden and the commit is made within about a second of the power cut.
`known_issue_so_does_one_whose_host_is_overridden_as_soon_as_its_power_is_cut` shows it.

**The test.** `a_parked_call_wakes_after_a_power_cut_and_an_override` in `lab/sim/tests/wakeups.rs`, and
`parked_hosts_are_probed`, which switches the rule off.
