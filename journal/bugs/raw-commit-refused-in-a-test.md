# A test expected that a commit is never refused

**How it showed.** `answers_from_many_hosts_still_fit_in_a_frame` failed once at a load of 200. One
of the commits that store its large values was refused as a conflict.

**The cause.** The test was wrong. A node had stood still, so the lead of a host moved four times,
and a commit may be refused then. A worker runs such a call again, but this test speaks the protocol
itself and sent each commit only once.

**The fix.** The test sends a commit that met a conflict again, under a new id. Any other refusal
still fails it, and what it requires of the answers is unchanged.

**What it cost.** That test no longer notices a host that refuses such a commit for no reason, and accepts it when it comes again.

**The tests.** The same one. `the_largest_value_is_stored_on_each_host_of_a_new_cluster_at_the_first_attempt`, in
`lab/sim/tests/stories/large.rs`, makes the same commits in the simulator, where no lead moves, and allows no refusal. It fails if
hosts refuse every other commit of a large value.
