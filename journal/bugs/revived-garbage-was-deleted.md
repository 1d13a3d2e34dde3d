# A variable was deleted after a commit had read it and stored its handle

**Found by** an outside test of the clients. A consumer that lagged took handles from the feed. It read each variable and stored the handle under a name, in one
transaction. About one in 500 of those was deleted seconds later.

**The cause.** The collector's proof assumes that something keeps each handle that is adopted. Nothing keeps one from the feed, or one made from an id. A call could use such a variable between
a collection's validation and its sweep.

**What was rejected.** If the feed's backlog pinned its references, a stalled consumer would keep all garbage, and ids would still be unsafe. If a host just spared what had been used, other hosts would delete
what that refers to.

**The fix.** A collection now dooms its garbage before it deletes any (`host/src/participant/doom.rs`). Each host reports what has been adopted since the validation, and the collection keeps that and all that it leads to.
A call that meets a doomed variable waits, and then finds it missing. A host deletes only what is doomed there, so no fault can delete a variable that a call has read.

**The second fix.** At first a doom was only in its leader's memory. If a fault stopped a sweep halfway, what remained of the garbage could be revived, with handles on what had gone.
A collection also went on to delete if a host's report of revivals was lost, and it took that report from a deposed leader.

Both halves of a cycle across hosts must stay or go together, so this is an atomic commit, and deleting referrers first cannot replace it. It is now a two-phase commit with presumed abort
(`reclaim/src/sentences.rs`). Dooms are logged, and all the garbage of a host that is lost meanwhile counts as revived. The collector's host then logs a sentence. A host that is left with dooms asks
that host whether to delete them. We did not let a later collection lift a doom instead, since it cannot tell whether the earlier one's deletions are still on their way.

**What is left.** A handle that is stored without being read may be dead already, since an id keeps nothing. An override may lose a reprieve, so it ends the host's dooms: half of some garbage is better
than the deletion of what is in use. A snapshot or a backup that is taken during a sweep also has half of that garbage.

**The cost.** A collection that finds garbage waits for two more flushes, and then asks each of those hosts once more. The id of each deleted variable is logged three times instead of once.
A call on a doomed variable waits while the collector's host is away. The fix needs format 0.4.

**The tests** are in `lab/sim/tests/reclaiming/revivals.rs`. They fail without `RevivedGarbageStays`, `DoomedVariablesWait`, `LostDoomsAreRevivals` and `SentencesAreCarriedOut`. The last makes random garbage,
and revives it amid crashes and lost, late and repeated messages. The story `validation_proves_lead` has its variable on another host than the deposed leader's, since the doom alone protected it there.
