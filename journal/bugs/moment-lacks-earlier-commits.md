# A restored moment lacked earlier commits

**Found by** an outside test of upgrades and restores.

**How it showed.** `restore --at` succeeded without commits from before the moment, after an outage or after one commit under a
fast clock.

**The cause.** It stopped at the first later transaction. The feed is in logical order, and after a restart the hosts' logical
clocks are seconds apart.

**The fix.** It takes every transaction up to the moment by its time, and all that those may depend on (`backup/timeline.rs`). The
follower's checkpoints show when a clock was wrong by over half a second, and those moments are refused. A restore now reads the
changes twice.

**Rejected.** The longest prefix has commits from after the moment. A plain filter by time tears the state under a few
milliseconds of skew.

**The tests.** `a_moment_has_exactly_the_commits_before_it_though_the_logical_clocks_are_apart`, and the generated tests in
`timeline.rs`.

**Absences.** A clock that is wrong only while the follower is away, and by less than that absence, may leave no trace in the folder. A moment then lacked a
commit that a clock 5 s fast had dated. So a moment between checkpoints over two seconds apart is refused, unless the operator gives `--trust-clocks`. The checkpoint that
ends an absence is refused too, since transactions are bounded only by the second checkpoint after them.
`a_clock_that_is_wrong_while_the_follower_is_away_spoils_no_moment` shows it on a real node.
