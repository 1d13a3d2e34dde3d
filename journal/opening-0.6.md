# Opening 0.6, and deleting what served 0.4

**The problem.** Release 0.5 is `0baedef0`. A node runs only in its own format and the one before, so the branches for format 0.4 could no longer run, and they were the least tested code.

**What is frozen.** `tests/releases/0.5` was written by that very commit, and its nodes took the folders of 0.2, 0.3 and 0.4 through `tessel upgrade finalise`. The fixes that were made just after that commit
added one request, `HoldsInBlocks`, and marked it as of format 0.5. A real node of 0.5 would have hung up on it. It now waits for a preamble of 0.6.

**What went.** Every comparison with format 0.5 in the protocols went. So did the messages held for a map, the notice of an override to old peers, the flag that forbade growth, the provisional record of a cluster's kind, the
stage `crowded`, and a worker's guess at whether the upgrade was finalised.

**A wrong guess.** `RepeatsFollowRoundTrips` was deleted too, in `bc356510`, since its only proof ran in format 0.4. But it acts in every format. Without it, 120 nodes that all restart committed nothing
for 30 s in the simulator. It is back, with a story of its own. With it they regain their rate after 24 s, against a limit of 30. An earlier entry has about 15 s for 0.5, and that difference has not been traced.

**What stays, and why.**

| what | why |
| --- | --- |
| Replacing the copies that 0.4 made | A folder that 0.5 has finalised still has them, until each variable's first read. Their stories now make such copies by hand. |
| `outnumbered`, in `replica/src/saving.rs` | A folder may hold a configuration that a leader of 0.4 left in a move, and nothing forces that to end. It guards against a loss. |
| Stopping a folder that its cluster has outgrown | An operator can take such a folder through 0.5 by itself. The check is one comparison. |
| One undecided job for each group | To lift it changes the order of jobs, which needs its own seeds. |
| The order of 0.3's maps, and its wide integers | They are stored data. |

**Tests that went.** Three expected failures needed a node, a client or the format of 0.4: a stale copy after an override, a node of 0.4 that comes back after one, and two restarts before finalising. None of those can now happen.
`mixed_overrides.py` also gave a real override in the middle of an upgrade, and no test does that from 0.5 yet. A second reader found no other gap.
The other tests that went asserted only what a cluster in format 0.4 does. Five were ported: the old copies' two stories, the outgrown folder, the wrong name of a machine, and the clients of two releases.

**Two seeds of upgrades.** Seeds 668 and 967 of `--upgrade --deferred --reshape` kept garbage for good. Each had had an override, and had ended with its upgrade unfinalised, and such garbage waits for finalising by design.
The simulated operator now finalises before garbage is judged, but only in a run that has ordered an override.

**A seed of the feed.** In seed 733 of `--deferred --timers --kinds --feed`, the test's consumer ran out of time to catch up. It gained throughout, but each of its random restarts read 200 to 400 small pages again,
because one host's closed mark was 2 s behind its log. The wait is now repeated for as long as the consumer gains. Whether that mark lags more than in 0.5 has not been measured.
