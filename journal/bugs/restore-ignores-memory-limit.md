# A restore ignored the memory limit

**Found by** an outside test of the operator's tools.

**How it showed.** A backup of 200 MB was restored onto a node with `--memory-limit 128MiB`, which reached 215 MiB.

**The cause.** A node measured its memory only once it was a member, and it takes in a backup before that.

**The fix.** The node measures as the data comes, and refuses the restore once only its working memory is left (`tessel-server/src/unjoined.rs`).
It drops the data, and the command prints its reason.

**What it cost.** If the refusal comes in the last megabytes, other nodes may have enrolled. The command then says to empty their folders.

**The test.** `a_restore_that_does_not_fit_in_memory_is_refused_and_changes_nothing`.
