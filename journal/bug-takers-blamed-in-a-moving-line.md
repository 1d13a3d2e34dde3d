# Torture blamed takers whose line was moving

**How it showed.** On starved cores, hundreds of takers "made no progress" for over 2 s, while an older taker at their
queue committed at least every 0.9 s ([the runs](bugs.md#a-fault-test-that-still-fails)).

**The cause.** The check of P6 lets a call wait for the older calls in its line, as long as they keep committing. It knew
the lines at lists and accounts, and not those at queues. So it held a taker to 2 s however many were ahead, which P6
does not promise.

**The fix.** A taker now has the same rule as the others. It may never stand still for 2 s, and its whole wait may be
200 ms longer for each commit ahead of it. A commit is ahead only if all of these hold:

- It is a taker's, at a queue that both of them use. A bag has no line, and a producer is not in a taker's.
- That taker reached the queue, and did not find its item in an earlier container.
- That taker is older. A taker's age counts from its last wakeup, as it does in Tessel.

**The cost.** For takers the check is less strict than it was, since their whole wait may now be over 2 s. It is what
[the promises](../docs/promises.md) stated already. The limit on standing still is unchanged, and no other kind of call is allowed more.

**The test.** `a_taker_may_wait_only_for_older_takers_at_its_own_queue` has one record that must pass, which the old check
failed. It has eight that must still fail: a line that crawls, one that is stuck, and six commits that are not ahead.
