# One bad job ended the README's worker

**How it showed.** A job with a negative count ended the worker in the README's example. Its lease
then ran out, and the job ended the next worker too.

**Cause.** The example returned any error of a job but `LeaseLost`.

**Fix.** It prints the error and goes on. The job comes again when its lease runs out, and becomes a
dead letter after its last try. [An outage](readme-worker-in-an-outage.md) was a second way to end it.

**Cost.** None.

**Test.** `the_readme_moves_a_jobs_stock_past_one_that_can_never_be_done` in
`examples/tests/readme.rs`.
