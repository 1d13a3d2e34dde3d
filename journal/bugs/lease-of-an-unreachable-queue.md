# The lease of an unreachable queue never ran out

**Found by** an outside test of reclaiming.

**How it showed.** Only a paused or dead worker held the queue, so its named dead letters never got the job.

**The cause.** A lease had been a timer, and so a root. As a cell of the bag it was neither.

**Open.** Making a bag a root while it has a lease or a job that is due to die passed the story. But nine in ten seeds of
`--timers` then failed the check that nothing unreachable is kept, probably because their leases never end. That fix was undone.

**The test.** `known_issue_a_lease_runs_out_though_only_its_queues_dead_letters_can_be_reached`.
