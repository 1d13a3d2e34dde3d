# An open snapshot and a change of leader kept unrelated garbage

**Found by** an outside test of reclaiming. A variable was made after a snapshot opened. Its host was moved, and its handle dropped. It stayed for as long as the snapshot did (P5).

**The cause.** Only the replica that took an image knows what it refers to. So a later leader kept everything that was born before its own term.

**The fix.** Each cut logs its host's clock as its cover's horizon (`host/src/participant/covers.rs`), and a later leader keeps only what is older. The cut's confirmation makes that record durable before
anyone reads. An undecided commit may bring a younger variable of another host into the image, so a cut that meets one withdraws the horizon, and the cover's renewals try again. An override withdraws it too.

**Still open.** Garbage that is older than the term's last cut stays, even if no image refers to it. To end that, every replica would have to track the references that each image has lost, as replicated
state. That was not tried.

**The cost.** A snapshot logs a few bytes at each host whose clock has moved, and so may wait for one more flush. The fix needs format 0.4.

**The tests** are `another_leader_keeps_only_what_is_older_than_the_last_snapshot` in `lab/sim/tests/reclaiming/cuts.rs`, the expected failure after it, and one in `python/tests/test_leaks.py`.
