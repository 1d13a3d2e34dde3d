# The simulator placed a reader too early

**Who found it.** A developer, in a long run of the simulator's seeds.

**How it showed.** At `5b82b377`, `--deferred --seed 210029300` failed `InOrder` with no fault at all. A call that only read saw two bags
empty, and the check could not place it.

**The cause.** The system was right. One commit moved an item from the first bag to the second, and a later one took it out. Then a
single answer showed the reader both bags empty, the second as a prefetch. The reader extended its view to the move, which had emptied
the first bag. When it looked at the second, its view moved on to the later commit, which the extension already covered.

The simulator inferred a reader's timestamp from its messages: the last extension, and the answers that came after it. This answer had
come before. So the reader was given the timestamp of the move, when the second bag held the item.

**The fix.** The simulator asks the attempt where its view starts, and the inference is gone. The check is unchanged: the reader must
fit at that one timestamp, in an order that agrees with real time.

**The cost.** None. No message changes, so every seed runs as before.

**The test.** `a_reader_is_placed_after_a_prefetched_answer_that_it_used_after_an_extension`, in `lab/sim/tests/checkers.rs`. Its first
draft read element 0 of an array, and passed without the fix, since such a read is confirmed from the view's start.
