# A restore ignored the `suffix` on a job's line

**Found by** an outside test of the operator's tools.

**How it showed.** The manual said that a `suffix` counts the tries of a job. The restored job had none.

**The cause.** A line with `job` counts them in `tries`. The suffix was appended to the job's value.

**The fix.** The reader takes the suffix for the tries, and refuses a line that has both. The writer gives a job whose value has
trailing bytes as `raw`.

**The tests.** `a_suffix_on_a_jobs_line_counts_its_tries`.
