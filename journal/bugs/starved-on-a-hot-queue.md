# Some consumers of a hot queue had no commit in ten seconds

**How it showed.** In one run of `hot --kind queue` on 80 machines, with 24,000 workers, 447 of them had no commit in its
10 s ([the run](../jobs.md#on-80-machines)). The queue gave out only 1,721 items a second. That run was not traced.

**The cause.** The line was long, and the run short. Half of the workers are consumers, so one turn of the line took 7 s,
and 10 s were 1.4 turns. Every call had ended 2.9 s after the load. The line is not exactly fair, and its longest waits
are of that size:

| | consumers | the longest wait, in turns of the line |
| --- | ---: | ---: |
| simulated, 3 nodes | 300 | 1.3 |
| simulated, 9 nodes | 1,000 | 1.2 |
| simulated, 20 busy nodes | 600 | 1.7 |
| real, 4 nodes on starved cores | 1,000 | 1.9 |

The simulated runs lasted for 7 to 14 turns, so a consumer that starved would have shown. With 200 consumers the longest
wait was 2.2 turns, after 16 turns and after 68. It stayed within 2.3 when some had slow bodies, used a second host, or were
on a slow node. This is a slow queue, and no breach of P6. The run on 80 machines was not repeated.

**The fix.** None was needed. A bag is faster, where the order does not matter.

**The test.** `no_consumer_of_a_hot_queue_is_passed_over_for_long` holds every consumer to three turns.
