# Calls of `dispatch --ordered` took up to 29 attempts

**How it showed.** In three runs on 32 cores with 2,400 workers, calls took up to 16, 26 and 29 attempts
([the runs](jobs.md)). Every call ended. Those runs were not traced.

**What was tried.** In the simulator, 60 to 300 consumers each popped a local queue, or else one shared queue, while
producers pushed to the local ones. The shared queue was on the same host or on another, the local queues were private
or shared by 15 to 30, and bodies took up to 10 ms. In eight such runs no call took more than four attempts.

**What is known.** Wound-wait bounds a call's attempts by the number of older calls, and not by a constant. The
simulator's check of P6 allows eight, and two more for each rival. So 29 among 2,400 workers need not break the promise,
but it is far more than is usual, and its cause is unknown. The busiest host's overflow queue is the first suspect.

**The test.** There is none, since the bug could not be made to show. No fix was tried.
