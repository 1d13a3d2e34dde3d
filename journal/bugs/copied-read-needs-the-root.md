# A read of a copied variable needed the host of its maker

**Found by** an outside test of calls' outcomes.

**How it showed.** While that host was down, a new worker could not read the variable, though its own host had a copy. On a host
with no copy, each call first waited 1 to 4 s.

**Cause.** Only the root told where the copies were. And a call waited for the errand that adds a copy.

**Fix.** A copy's id is a hash of its root's and its host's, so a worker that gets no answer from the root finds a copy by itself. The
errand runs in a task of its own, except in the simulator. A read that cannot reach one copy turns to another.

**Cost.** A new worker's first read still waits until the root is found to be unreachable. A copy that release 0.3 made can be
found only through its root, since nothing else marks it. Make such a variable anew to get the fix.

**What failed.** In a trial, a worker that had read such a root gave each host a second copy, under the new id. The old copy had to stay, since workers
keep their lists. A new worker could then read without the root. But one transaction writes every copy, and holds at most 8 MiB. So a mere read lowered the largest
value for good, and a write of 1 MiB on seven hosts failed. That harms plain use for the sake of an outage, so it was not kept.

**Tests.** `crates/tessel/tests/library/copied.rs`. `lab/sim/tests/stories/old_copies.rs` has the expected failure, and the write that the trial broke.

**Since 0.5** a reader [replaces such copies](../overrides.md#beside-release-04), and that expected failure is an ordinary test.
