# Calls of `dispatch --ordered` took up to 29 attempts

**How it showed.** In three runs on 32 cores with 2,400 workers, `max_attempts_but_wakes` was 16, 26 and 29
([the runs](jobs.md)). Every call ended. Those runs were not traced.

**A part of the cause is in the figure.** It adds up a call's conflicts over all its wakeups, and P6 bounds only the
attempts until a call commits *or parks*. The benchmarks now also report `max_attempts_in_a_row`. On five or six cores,
with 900 to 2,400 workers, that was 5 or 6, and the old figure 7 to 9.

**But long runs of losses are real.** In the simulator, each consumer popped one of four queues, or else a fifth that all
of them shared. Producers offered 2,000 items a second, and the queues held 4 to 256.

| the queues are on | consumers | load | the most attempts in a row |
| --- | ---: | ---: | ---: |
| one host | 600 | 4 s | 3 |
| five hosts | 600 | 1 s | 9 |
| five hosts | 600 | 4 s | 16 |
| five hosts | 600 | 8 s or 24 s | 19 |
| five hosts | 1,200 | 10 s | 21 |

The worst call lost every 100 to 700 ms, for up to 7 s. With 600 consumers the count stopped growing, so this
may be within wound-wait's bound, which is the number of older calls. But it is over the 20 that `tessel torture` allows.

**Open.** The losses were not traced, and no fix was tried. The suspect is a consumer that relies on one host's queue
being empty while it waits in line on another host, and so loses to each older push there.

**The tests.** `known_issue_a_call_at_queues_on_two_hosts_commits_or_parks_within_a_few_attempts` is expected to fail.
`a_call_at_full_queues_commits_or_parks_within_a_few_attempts` holds queues on one host to the same eight attempts.
`attempts_in_a_row_start_afresh_at_each_wakeup` tests the new figure.
