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
