# A failover just after a commit reran a parked call for nothing

**How it showed.** A commit across two hosts returned. A call read one of its variables and parked, and that
host's leader was killed before a follower had its record of the decision. The call was rerun with the reason
`conflict`, and saw the same value (P4).

**The cause.** The next leader inherits the commit as undecided. It first reports the key's version from before it, and then
applies it under a new version. The gateway could not tell either from a write which was lost with its leader, and after which
the call must rerun.

**The fix.** A report now says if an inherited transaction would still change the key, and an older version then wakes no one. The
watch fires when that transaction is decided, either way. If it committed, the report has the version before it and a digest of what
it wrote (`host/watch/inheritance.rs`). A call that read that content, after that version, stays parked.

The flag alone was tried first, and failed because the version always changes. Comparing the commit's timestamp would be unsound, since a
lost write may have had the same one.

**The cost.** A report and a parked read each have one more field, so the formats have changed. A worker hashes a value that it parks on,
if that value is not yet durable. A call that is parked on a lost write now waits for any inherited transaction on its key. In the first
version that had no limit, so a call that could take from a counter slept for as long as another host was down. The watchers of a count now wait
for half a second (`inherited_counts_are_awaited_briefly`), and are then rerun, perhaps for nothing. A rerun that reads a value would only block.

**Left open at first,** and since [fixed](../second-look.md). A bag, queue or map that is not empty has no such digest, since its length does not show that its items are the same. A call that
read one still reruns. So does one whose counter had several inherited changes, or that meets a second failover. A needless rerun does less harm than a missed wake.

**The tests.** `a_failover_just_after_a_commit_across_hosts_wakes_no_one` and those after it, in `lab/sim/tests/wakeups.rs`.
