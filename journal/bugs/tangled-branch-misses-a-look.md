# A joined operation believed the write of a branch that was never kept

**Found by** an outside test of the Rust client.

**How it showed.** Under `try_join!`, a branch emptied an mvar, and another future wrote a counter and then took from the mvar. The
call said that the mvar was empty, or parked, where it should have failed with `Misuse`.

**Cause.** The other future's write made the branch forget where its own writes began, so it no longer noticed a look at them.

**Fix.** A branch keeps the ranges of its own writes, whatever comes between them.

**Cost.** None for a branch that runs alone.

**Test.** `a_joined_future_cannot_retry_at_a_branchs_write_after_a_write_of_its_own`.
