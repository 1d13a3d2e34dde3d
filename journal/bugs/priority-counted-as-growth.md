# A full host refused a priority for a delayed job

**Found by** trying a known issue on a real node.

**How it showed.** On a short node, `set_priority` of a job from `put_later` failed as `Full`, unless the job was very small.

**The cause.** The job's timer gains four bytes for the priority, and all of a timer's item counted as data.

**The fix.** A timer's job counts as the same data as any other job (`host/src/participant/growth.rs`).

**What it cost.** During a shortage, such a job is copied when it is measured.

**The test.** `a_priority_adds_no_data_to_a_job_in_a_timer`.
