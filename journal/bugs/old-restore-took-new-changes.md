# Release 0.3 restored changes that it could not hold

**Found by.** an outside test of upgrades

**How it showed.** A continuous backup ran through finalising. The old `tessel restore` reported success, and new
ordered maps could not be read.

**Cause.** Every file of changes was marked as format 0.3.

**Fix.** The follower begins a file in the new format as soon as the cluster requires that.

**Test.** `the_last_release_can_read_only_what_a_continuous_backup_got_before_finalising`.
