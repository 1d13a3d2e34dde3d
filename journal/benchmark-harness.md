# How the benchmarks keep their books

**The problem.** A run must check every bin and job exactly, with thousands of worker processes on up to
hundreds of machines, without becoming what it measures.

**Workers keep nothing.** Each streams one small record a call to the conductor, at its own point in the
second. All figures and checks are made there, in one place, so one machine and a fleet run the same code:
another machine is only a relay that corrects the records' clocks. The other way, a histogram and a table
of moves in each worker, was not built. It would grow with the run, and a claim's wait needs two workers'
records anyway. A worker in `dispatch --workers 2400` had 740 KiB of private memory.

The price is that a machine that loses power takes up to a second of records with it, and no exact check
is then possible. `scripts/fleet --bare-last` keeps workers off the machine that is to be cut.

**A closed loop needs credits.** The busiest host gets twice the jobs and no more workers, so free-running
submitters would outrun its pickers, and the mix would drift towards the cheapest call. A submit therefore
costs a credit and a pick earns one. With 8 nodes and 256 workers, 20 seconds of `--plain` gave 718
submits, 719 claims, 720 picks, 722 moves, 546 transfers and 177 looks a second.

**`tps` alone can flatter.** `hot --kind queue` with 200 workers showed 55,559 commits a second, of which
1,755 were pops: pushes do not conflict. It now reports `takes_per_s` too. `long` kept a `short_tps_ratio`
of 1.009 while the short transactions' p99 went from 30 ms to 327, because an open loop catches up. It
reports `p99_alone_ms` too.

All these figures are from a machine that was busy with other work.

## Measuring overload

**The problem.** The harness could not measure a cluster that is offered several times its capacity. A worker kept at most four
seconds' worth of calls open, so the library never saw the real backlog. The run gave up a minute after the load, however well the backlog was
draining. One call that stayed in doubt ended the run with no result, which is just what a collapse leads to. And
only the backlog of jobs was checked, though submits that wait make no jobs.

**How many calls to keep open.** Handing over every call is the faithful choice, but 800,000 offered for a minute leave some 20 million open,
at 6 KB each. A fixed number for each worker suits either 2,400 workers or one, and not both. So the bound is a
share of the machine's memory, and the result counts the calls that it held back.

**Two costs of a backlog were the harness's own.** A loop that was behind made all its overdue calls without yielding, so a
woken claim in the same process waited for them, and would have counted as a late wake. And once tokio's cooperative budget is
spent, `FuturesUnordered` polls every ready call in vain. The loop now ignores that budget, and yields every 64 calls.
Both were found by reading, and only the first has a test.

**The drain has a floor** of 1% of the offered rate. A collapsed cluster still commits a few calls a second, and "for as long as it makes any progress" would take days.

**A flood from one client is a closed loop without submits.** `--workers 1` at a high rate was the simpler way, but that worker alone would
have to claim every job, one at a time, so the drain would measure one round trip.

**What the workload itself does under overload.** A worker has one claim or pick open at a time, beside all its errands. If the library serves
calls in order, claims wait behind the errands, so the mix shifts towards errands and jobs pile up. With `--plain` a queue is one
value, so its cost grows with that pile. Three nodes and 48 workers, offered 150,000 a second for 20 s on a busy machine, committed
42,000 a second, of which only 171 were claims. The calls drained in about 45 s and the jobs in 320, and every check but the backlog's passed.
