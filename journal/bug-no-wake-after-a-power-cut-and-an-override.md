# A parked call is not woken after a power cut and an override

**How it showed.** The story of [the earlier bug](bug-no-wake-after-an-override.md) was told again in the
simulator, with the host's machines losing power where before their processes were killed. The parked call
slept through a commit (P4).

**The cause.** The new leader's old disk does not list the gateway as a subscriber, so it announces nothing. The
gateway would search if its link to the old leader broke. But a machine that loses power closes no connection,
an idle link is never tested, and a parked call sends nothing. The gateway finds the new leader only when some
call through it uses that host.

**Open.** No fix was tried. A gateway could probe each host that it has watches at, every few seconds
(`Transport::sound_out`). Or the leader of a host that has been overridden could announce itself to every node,
which would cost nothing at other times.

**The test.** `known_issue_a_parked_call_wakes_after_a_power_cut_and_an_override` in
`lab/sim/tests/wakeups.rs`.
