# A variable was deleted after a commit had read it and stored its handle

**Found by** an outside test of the clients. A consumer that lagged took handles from the feed. It read each variable and stored the handle under a name, in one
transaction. About one in 500 of those was deleted seconds later.

**The cause.** The collector's proof assumes that something keeps each handle that is adopted. Nothing keeps one from the feed, or one made from an id. A call could use such a variable between
a collection's validation and its sweep.

**What was rejected.** If the feed's backlog pinned its references, a stalled consumer would keep all garbage, and ids would still be unsafe. If a host just spared what had been used, other hosts would delete
what that refers to.

**The fix.** A collection now dooms its garbage before it deletes any (`host/src/participant/doom.rs`). Each host reports what has been adopted since the validation, and the collection keeps that and all that it leads to.
A call that meets a doomed variable waits, and then finds it missing. A host deletes only what is doomed there, so no fault can delete a variable that a call has read.

**What is left.** If a fault stops a sweep halfway, what remains of the garbage can be revived, and may hold handles on what has gone. A handle that is stored without being read may also be dead already.
`known_issue_garbage_that_is_revived_after_a_failover_is_whole` shows the first. Two designs were considered, and no code was tried.

- Deleting referrers first takes a round for each link of a list, and cannot order a cycle.
- A doom could be logged, so that no adoption revives it. A collection that dies while it dooms would then leave a doomed variable
  that a revived one refers to. To tell that from half-swept garbage, hosts must count the references in doomed variables apart.

**The cost.** A collection that finds garbage takes one more round. The fix needs format 0.4.

**The tests** are the last two in `lab/sim/tests/reclaiming/adoptions.rs`. They fail without `RevivedGarbageStays` and `DoomedVariablesWait`.
The story `validation_proves_lead` now has its variable on another host than the deposed leader's, since the doom alone protected it there.
