# A new host followed an override that no one gave

**How it showed.** In [four seeds](seeds-that-fail-in-0.5.md), the feed's consumers were lost, or copies were dropped, just after a host had been made. A host of five did the same when two of its
disks were emptied together, which no seed had shown.

**The cause.** A leader takes a gap in the terms for [an override](../overrides.md). But a replica also leapt 2²⁰ terms whenever it and one other had no log, in case the two had been a lost majority.
The followers of a new host look like that between the first election and their first snapshot.

**The fix.** A replica leaps only as it obeys an override. The leap is older than [the wait for an operator](lost-majority-resumes-unasked.md), and since that wait no loss that a replica can see goes on unasked.
A replica that is given the override after it has joined now leaps too. It used to leap as it joined, before it knew of any loss.

**What was rejected.** A leap could have been told from an override by its length, or by a flag. But a leap that no operator has asked for is always needless, and can have a sound log discarded.

**What it gives up.** In a joiner's host that has never moved, two disks that go back in place to before its first entry look like new followers. They went on unasked before too, and now do so without a leap.
The promises do not cover a majority that goes back in place. Three tests in `replica/src/tests/lost_majority.rs` had used that as a short cut, and now replace the folders and give the override.

**The checks.** The audit of the feed compared a host's record of overrides with the backup's, and so would have failed on a real override of another host. The feed and a restore both leave that cell out, and now so does the audit.
In its place, every run that was given no override must end with no gap in any host's terms. `OnlyOverridesLeap` has two stories in `lab/sim/tests/dead_nodes/blanks.rs`.
