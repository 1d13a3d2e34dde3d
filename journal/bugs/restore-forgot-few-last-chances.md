# The simulator forgot after a restore that its gateways keep few stuck requests

**How it showed.** `tessel-sim --seed 7700193 --restore --hand-backs --stops` failed with "a call failed for no reason". It was a false alarm.

**The cause.** With `--hand-backs`, a gateway keeps at most three stuck requests for each connection, and in this seed none. A request beyond that limit gets no last
chance: it fails at once if its gateway takes its host for unreachable. The checker allows that after a fault, in such runs only. The limit lasts for the whole run,
but the restored cluster began a new history, which did not know of it.

In this seed, host 3's home lost its disk before the restored cluster's first election. Node 2's clock leapt by 55 minutes, so its gateway took the search for a leader
to have lasted that long, and failed a call 67 ms before host 3 was led. With the shipped limit after the restore, the seed passes the stricter check.

**The fix.** The restored cluster's history is told what the first one was (`lab/sim/src/restore.rs`). So both halves of a run are checked as any other run with
`--hand-backs` is, and runs without that option are checked as before.

**The cost.** None.

**The test.** `so_does_a_seed_whose_gateways_hand_back_after_a_restore`, in `lab/sim/tests/seeds.rs`.
