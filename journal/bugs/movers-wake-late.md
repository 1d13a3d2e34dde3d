# Workers with many parks or handles woke late when their node was lost

**Who found it.** An outside test of the limits, and a power loss among 80 machines, where 190 wakeups were late.

**How it showed.** Each row has a frozen node, and a change to one key. The times are from that change to the last rerun, on 8 cores of a busy machine. About 0.55 s of each goes to noticing the freeze.

| | before, s | after, s |
| --- | --- | --- |
| one worker, with 40,000 other parks of 25 keys | 1.41 | 0.69 |
| the same with 600 parks | | 0.59 |
| 24 workers with 100,000 handles each, no two in one block | 1.43 | 0.92 |
| 24 workers with 200,000 handles each, in full blocks | 0.65 | 0.70 |

Bitmaps of holds had already mended the last row, which took up to 2.1 s in release 0.5.

**The cause.** A new connection got every hold, and then every open request in order. The node read them all before the park that mattered.

**The fix.** Parks and requests to resolve a commit go ahead of the holds. Neither needs an enrolment, and the old connection's enrolment keeps all that the session held until the new one replaces it. So reclaiming has the same invariant as before.
Among the parks, the first to have read each version of a key goes first, as a scout. If it wakes, the other parks on that key go next. The rest go as fast as the connection takes them, so a woken call's reads pass them.

Sending the distinct keys in a message of their own would have done the same, with a new format. Scouts are ordinary parks, so they work with nodes of 0.5 too.

**What it cost.** A move looks up each parked key once, until it has found 65,536 different ones. A worker that is parked on far more different keys than that gains nothing, since its node must set each watch.
A woken call's reads and commit still wait behind the holds.

**The tests** are in `worker/src/tests/moving.rs`. The story `movers_declare_holds` loses a variable if a worker whose park has gone ahead enrols without its holds.

## A crowd that lacks a core

In another run, 300 parked Python workers with TLS shared one core. They made 486 connections as they moved, and 236 woke late. Each waited so long for the core that the head start of its first dial ran out, and it began a second handshake.
A head start now counts from the dial's last step, and they make 301 or 302. The test is `a_workers_own_wait_for_a_core_is_no_part_of_a_head_start`.

**That did not make them punctual.** In two runs, 232 and 113 were late, and the last woke after 1.34 and 1.12 s, against 1.36. In the two seconds around its move a worker used 2.9 to 3.8 ms of CPU, against 3.7, so the crowd needs most of a second of that core.
Before the change, 12 were late without TLS, and none with TLS on three cores. What is left is one handshake each, and the cost of waking a cold process for each ping and tick. Resuming TLS sessions was not tried, since a resumed session could outlive its certificate.
The run on 80 machines was not repeated.
