# A member of a batch waits for a host that it does not need

**How it shows.** Three calls change one hot variable, and commit as a batch. One of them also writes to a second host,
which loses its majority just as the batch is sent. All three wait until that host is back. P6 says that a transaction
whose hosts can be reached commits or parks.

**The cause.** A batch is one transaction over all its members' hosts (`gateway/coordinator/batch.rs`). Once it has been
sent, the missing host may have voted yes, so no member's outcome is known. A host that already seems to be down is left
out of a batch, so the outage must begin within about one round trip of the commit.

**What a fix needs.** Only calls with the same hosts could share a batch. That would slow a hot variable whose callers
each use some other host too, which is the case that batches were built for. The hot variable itself would stay
undecided in either design, because of the member that does need the host.

**What was tried.** The combiner chose only calls that read the same hosts as its first. In the simulator, 90 callers that
each changed one hot variable and one of their own then made 27% fewer commits on 3 or 7 hosts, and 59% fewer on 16. It
would spare only the calls that were ahead of that member in the queue. Those behind it, and all that come later, would
still wait for the undecided variable. So it was not kept.

**The test.** `known_issue_a_member_of_a_batch_waits_only_for_its_own_hosts`, in `lab/sim/tests/stories/batches.rs`, is
expected to fail.
