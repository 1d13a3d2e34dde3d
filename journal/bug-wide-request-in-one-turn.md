# Wide transactions stall a node

**How it showed.** Nine programs each read 200,000 elements of an array in one transaction after another,
which is within the limits. With no fault, nodes stood still and lost their leads, and calls that were parked
on unrelated bags woke over a second late (P4). It does not show in every run.

**The cause.** A leader attempts each request as a whole, so that its answer comes from one state
(`host/mod.rs`), and a turn of the event loop serves every request that has arrived. Nothing bounds that work.
A turn of 300 ms outlasts an election. The gateway may also spend 690 ms of P4's second on purpose, which
leaves little slack.

**Open.** One part, which was quadratic, [is fixed](bug-locks-given-back-one-by-one.md). For the rest, a
leader would have to validate in slices, holding intents on what it has checked so far. That changes the
commit kernel, and was not tried. Ending a turn after a number of keys would help when several wide requests
arrive together.

**The test.** `known_issue_a_wide_commit_is_validated_over_several_turns` in `host/tests.rs`.
