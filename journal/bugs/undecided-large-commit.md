# An undecided large commit held up the others

**How it showed.** A commit of 5 MB on two hosts was left undecided, because one of them lost its majority. Until that
host was back, no worker on the same node could commit anything of 32 KiB or 256 keys to the healthy one.

**The cause.** A gateway has about 4 MiB of large commits in flight to each host. It gave a commit's bytes back only
when the commit ended, though they are no load once that host has voted.

**The fix.** Each sweep of admission stops counting the large commits that have been out for two timeouts, and whose
host owes no vote that old (`gateway/scheduler/admission/mod.rs`). It does not ask why the other hosts are slow, so a
stalled disk is covered as well as an outage. A host that has not voted is still sent no more.

**The cost.** A large commit may still wait about 150 ms behind one that is undecided. A sweep looks through the
gateway's unanswered requests once if some large commit is that old.

**The test.** `an_undecided_large_commit_holds_up_no_other_to_a_healthy_host`, in `lab/sim/tests/stories/outages.rs`.
