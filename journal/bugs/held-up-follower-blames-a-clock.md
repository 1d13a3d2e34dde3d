# A restore blamed a right clock for a follower that was held up

**Found by.** an outside test of the operator's tools

**How it showed.** A quiet cluster began to commit just as its continuous backup was cut off or paused for a second. In about one case of four,
`restore --at` refused the moments of that second, and said that some node's clock was wrong.

**Cause.** The time in a chunk is a checkpoint that the follower had reached before it polled for the chunk's transactions. The restore put it after
them. So it took the next checkpoint, whose poll came before the hold-up, for one that must be later than those transactions.

**Fix.** A chunk's checkpoint comes before its transactions (`backup/chain.rs`). Those are now also checked against it, which shows a clock that was behind.

**What was rejected.** Having the follower write the checkpoint in a chunk of its own would not help the folders that release 0.3 has written.

**Test.** `a_follower_that_was_held_up_casts_doubt_only_on_a_wrong_clock`.
