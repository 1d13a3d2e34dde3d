# Deleting a large collection deposed its leader

**How it showed.** A bag of 2.5 million handles became garbage. Deleting it outlasted an election, so the
leader was deposed, took the deletion back, and later tried again. On a busy machine it lost its lead ten
times, and the bag outlived its five minutes (P5).

**The cause.** A deletion is one mutation, which removed each of the variable's references from the host's
counts. Taking it back added them all again. Going dormant and waking did both, and so took twice as long.

**The fix.** The variable still moves at once, so no program can see half of it. But the mutation counts only
8,192 references, and each replica counts the rest in slices (`state/recount.rs`). Counts were never logged, so
replicas need not agree on the pace. Until it has finished, a leader starts no collection, and takes no snapshot
for one (`SnapshotsWaitForRecounts`), because a count may be too low. The disk's thread now lists the references of
a variable that goes dormant. The same bag is now deleted after 7 s, with no lead lost.

Emptying the bag with ordinary mutations was rejected. A handle made from its id could have seen it half empty,
and that would not have helped a bag that goes dormant.

At first, a snapshot or backup that was taken during a recount finished it in one turn. It now only lists what the
recount has yet to reach, as suspects. And `tessel why` trusted the counts, so it missed referrers, or panicked in a
debug build. During a recount it now searches without them.

**What it cost.** Collections that need the host wait for the recount, and a snapshot that is taken meanwhile is
larger. No format changed.

**The tests.** `a_large_bag_is_deleted_in_slices`, `a_large_bag_goes_dormant_and_wakes_in_slices`,
`a_replica_that_is_sent_a_large_dormant_bag_counts_it_in_slices` and
`snapshots_wait_for_recounts` in `lab/sim/tests/reclaiming`, those in `state/recount.rs`, and
`a_referrer_is_found_while_its_references_are_being_recounted`.
