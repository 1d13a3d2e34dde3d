# `restore --check` passed a damaged base, and failed a sound folder

**Who found it.** An outside test of the operator's tools.

**How it showed.** With one bit of the newest base flipped, the check called the folder whole. The manual's pruning then left nothing to restore. The check also said that changes were missing
if a running follower began a file while the base was being loaded.

**The cause.** A replay falls back on an earlier base, and dropped the reason. It also listed the files before it read `head`, so the head could be ahead of the list.

**The fix.** The check fails with that reason, and a restore still falls back. The head is read first.

**The cost.** None.

**The tests** are `a_check_fails_at_a_damaged_base_that_an_earlier_one_stands_in_for` and `a_check_passes_though_the_follower_begins_a_file_meanwhile`.
