# Some consumers of a hot queue had no commit in ten seconds

**How it showed.** In one run of `hot --kind queue` on 80 machines, with 24,000 workers, 447 of them had no commit in its
10 s ([the run](jobs.md#on-80-machines)). The queue gave out only 1,721 items a second. That run was not traced.

**What was tried.** In the simulator, 100 to 1,500 consumers on 3 or 9 nodes popped one queue flat out, beside producers.
Some runs gave one node's consumers slower bodies, so that batches would favour the others. While the queue had items,
no call took more than two attempts, and the longest took at most 1.7 times as long as the median.

**The likely cause.** A queue's consumers stand in one line. At 1,721 items a second, a fair line of 17,700 takes over
10 s. So the run may show a slow queue and no starvation. That has not been shown either, and the simulator's runs were
far smaller.

**The test.** There is none, since the bug could not be made to show. No fix was tried.
