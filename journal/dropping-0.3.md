# Dropping the formats before 0.4

**The problem.** A node of 0.5 runs in formats 0.4 and 0.5, so 57 comparisons with older formats had become constant. Behind them was code that
no test could reach any longer. Commit 3eb9b55d last had it all.

**What went** is whatever served a peer or a client: claims by clients of 0.2, refusals before finalising, answers in older forms, and
the timing of delays without a logged clock (`old_spans.rs`). The gateway keeps one check of a request's format.

**What stays** is every decoder. Finalising changes only the map, so a folder may hold data of any age, and old backups bring the same forms back.
`scripts/upgrade-samples` took the stored folders of 0.2 and 0.3 through 0.4, and the tests open those.

**Delays of 0.2.** Leaders put these on their clocks as soon as 0.3 was finalised. One that they missed now starts again from its whole length, which makes it late and never early.
To keep the estimate from the wall clock would have kept 65 lines, and a second queue of timers, for a case that needs two upgrades in a moment.

**Rules that had no other proof.** Two stories in `refused_takes.rs` used format 0.2 to have every deferred operation handed back. A gateway still does that while a
host elects a leader, but an election would also disturb the locks and lines that those stories time. So a switch under the feature `sabotage` now makes it refuse,
and the stories are otherwise unchanged.

**An open format is not frozen.** The sample of an unreleased format used to be checked like any other, so each new variant failed the tests until its author
had frozen a new one, and two such changes conflicted in a binary file. Now a release's sample counts only once it has a date. Until then the last release's fingerprint
forbids all but additions, and a test writes a fresh sample, serves it and restores it.

**The sample of 0.4** was written a few commits before the release. The tests of 3eb9b55d pass on it, and that commit writes the same fingerprint.
