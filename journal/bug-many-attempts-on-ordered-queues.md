# Calls of `dispatch --ordered` took up to 29 attempts

**How it showed.** In three runs on 32 cores with 2,400 workers, `max_attempts_but_wakes` was 16, 26 and 29
([the runs](jobs.md)). Every call ended. Those runs were not traced.

**The cause.** That figure does not measure what P6 bounds, which is the attempts until a call commits *or parks*. It
adds up a call's conflicts over all its wakeups. A consumer that is woken for a job, loses it to another and parks again
adds one each time, and so does a producer at a full queue. So the figure grows with the length of the wait.

With 2,400 real workers on five cores the figure was 8. The three calls that reached it had each been woken 15 to 22
times, and made at most 5 attempts in a row. In the simulator a producer at full queues reached 14, with no more than 3
in a row. No run here was fast enough to reach 29, so it is an inference that those calls were of the same kind.

**The fix.** The benchmarks now also report `max_attempts_in_a_row`, which starts afresh at each wakeup. A run with 900
workers had 6 for it, and 9 for the old figure. Tessel itself has not changed.

**The tests.** `a_call_at_full_queues_commits_or_parks_within_a_few_attempts` holds every call of such a load to eight
attempts in a row. `attempts_in_a_row_start_afresh_at_each_wakeup` tests the new figure.
