# An outage ended the README's worker

**How it showed.** The README's worker was doing jobs on three real nodes. Two of them were killed for 20 s, and
the worker ended with `Unreachable`. With all three killed it ended with `Disconnected`. So one outage would have
ended every busy worker. A worker that was parked lived.

**Cause.** The example returned any error of a claim.

**Fix.** After either of those errors it claims again. That does not spin, since each call waits for half a second or
more before it fails. Any other error of a claim still ends the worker, since trying again would not help.

**Cost.** The example is four lines longer.

**Test.** `the_readme_moves_a_jobs_stock_after_an_outage` in `examples/tests/readme.rs`.
