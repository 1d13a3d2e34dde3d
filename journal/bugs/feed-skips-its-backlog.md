# After a spread, the feed gave counts that never existed

**Found by** an outside test with no fault. A consumer that was behind got 2,000 to 4,000 wrong changes of 18,000, in 11 runs of 12.

**The cause.** One number, `done`, said both where a reader starts and what a host may trim. At a spread's switch the library makes a new follower,
which starts at the saved position. The next save raised `done` while that follower was still reading old entries. The host trimmed them, and moved
the reader's cursor up in silence. The skipped transactions had been delivered already, but the joiner adds up each count from the first change that it sees, and so kept a stale base.

**The fix.** A follower raises `done` no further than the closed marks that it has read (`TrimsFollowReads`). A host that lacks the entry at a cursor answers `Passed`.

**A trap.** The host's check alone loses sound readers. A closed mark, or a part that is applied exactly at `done`, can be added after a reader's last page and
trimmed before its next. The silent jump had hidden that. `Backlog::first_needed` keeps both, which costs one mark and the parts of one timestamp.

| option | why not |
| --- | --- |
| Forget the joiner's counts after a jump. | A page does not say where it starts, and a jump may land in the middle of a part. |
| Start a follower at its own position. | Hosts of 0.4 start at `done`, and a client must be right on those too. It would save the second reading. |
| Have the leader remember each cursor. | A new leader would not know them. |

**Why the simulator missed it.** Its consumer restarted only at its saved position, and a whole run fitted in one page. It now lags, saves seldom, switches
followers as the library does, and has pages of 2 KiB or 16 KiB in two seeds of three. With the rule off, 23 seeds of 300 lose the consumer.
With the host's check off too, as in 0.4, 18 seeds of 600 get wrong changes.

**The tests** are `a_consumer_that_lags_through_spreads_gets_the_true_counts` and `a_reader_that_asks_for_trimmed_entries_is_told_that_it_is_lost`.
