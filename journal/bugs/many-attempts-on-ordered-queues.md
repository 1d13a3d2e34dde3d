# Calls of `dispatch --ordered` took up to 29 attempts

**How it showed.** In three runs on 32 cores with 2,400 workers, `max_attempts_but_wakes` was 16, 26 and 29
([the runs](../jobs.md)). Every call ended. Those runs were not traced.

**A part of the cause is in the figure.** It adds up a call's conflicts over all its wakeups, and P6 bounds only the
attempts until a call commits *or parks*. The benchmarks now also report `max_attempts_in_a_row`. On five or six cores,
with 900 to 2,400 workers, that was 5 or 6, and the old figure 7 to 9.

**But long runs of losses were real.** In the simulator, each consumer popped one of four queues, or else a fifth that all
of them shared. Producers offered 2,000 items a second, and the queues held 4 to 256.

| the queues are on | consumers | load | the most attempts in a row |
| --- | ---: | ---: | ---: |
| one host | 600 | 4 s | 3 |
| five hosts | 600 | 1 s | 9 |
| five hosts | 600 | 4 s | 16 |
| five hosts | 600 | 8 s or 24 s | 19 |
| five hosts | 1,200 | 10 s | 21 |

The worst call lost every 100 to 700 ms, for up to 7 s. That is over the 20 attempts that `tessel torture` allows.

**The cause.** Two consumers waited for each other. A trace of the worst call showed these steps, again and again:

1. The call was granted the front of its own queue.
2. An older consumer came. It did not wound the call, since a consumer that has taken nothing waits up to 90 ms for a
   holder that is probably about to commit (`Patience::ForAll`). It waited in the wait queue of the queue's head.
3. The call's commit came, and gave way to that older request, as every commit did.
4. Nothing moved for 90 ms. The older consumer then wounded the call, and took the item.

So each loss was to an older call, within wound-wait's bound, but none was needed, and each stopped the queue. The
second host only kept the losses coming. Older consumers had found their own queue empty and were in line at the shared
one. They came back one at a time, each just after the call had taken the front again. Pushes, which were the first
suspect, caused only the loss of the call's first attempt.

**The fix.** The missing rule is that a holder must not give way to someone who is waiting for it. The holder of a queue's
front now passes the older requests that are queued for that front (`FrontHolderGoesFirst`, in `Locks::has_older`). Bags
never had the bug, since their consumers' waits conflict with nothing.

The fix only removes a wait, so it adds no deadlock, and no safety rule rests on locks. It starves no one: an older
consumer still takes the lock after 90 ms, and no younger one can be granted the front while it waits.

| consumers | load | the most attempts in a row, before and after | pops, before and after |
| ---: | ---: | ---: | ---: |
| 600 | 1 s | 9, 2 | 489, 670 |
| 600 | 4 s | 16, 3 | 3,128, 4,135 |
| 600 | 24 s | 20, 3 | 25,626, 27,727 |
| 1,200 | 10 s | 14, 3 | 7,601, 10,768 |

Those are runs of the test's workload, with queues of 256. Four more seeds, and queues of 4 and 16, also went from 15 to 17
attempts down to 3. The benchmark on 32 cores was not run again.

**What it costs.** A younger holder's pop now commits ahead of an older consumer that came after it. No format changed.
A holder that has also read the queue's length still loses to an older waiting consumer, as any reader does.
If the holder takes the last item, the older consumer finds the queue empty, as it would a bag. One wait of 90 ms remains,
which costs no attempt: a holder whose own request for the item is still queued, for an intent, is not tried again while
an older consumer waits ahead of it.

**The tests.** `front_holder_goes_first` has two consumers meet at a front, with the rule on and off.
`a_slow_holder_of_the_front_still_loses_it_to_an_older_consumer` shows that the older one's wait is still short.
`the_holder_of_a_front_passes_older_requests_with_only_one_commit` and
`a_holder_whose_prepares_keep_aborting_still_loses_the_front` show that a hostile holder cannot make it longer.
`a_call_at_queues_on_two_hosts_commits_or_parks_within_a_few_attempts` was the expected failure, and is otherwise unchanged.
`a_call_at_full_queues_commits_or_parks_within_a_few_attempts` holds queues on one host to the same eight attempts.
`attempts_in_a_row_start_afresh_at_each_wakeup` tests the new figure.
