# Extending many leases logs all their jobs in one entry

**Found by** an outside test of the core.

**How it showed.** One small transaction extended the leases of 150 jobs of 1 MB. Its host committed nothing for 5 to 12 s.

**The cause.** A record holds its job, so each step logs the job again. The limits on size count only the request.

**Open.** The log needs a way to change a record without its job.

**The test.** `known_issue_extending_leases_logs_little_however_large_their_jobs_are`.
