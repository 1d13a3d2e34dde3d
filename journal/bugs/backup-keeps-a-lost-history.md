# A continuous backup kept a lost history after finalising

**Found by** an outside test of upgrades. A lone node went back to an old folder in format 0.3, and its backup went on. After finalising, a restore had a name that the cluster lacked.

**The cause.** Format 0.3 kept no record of the positions that it had given. Finalising began that record, but did not mend the files that had been written.

**The fix.** A follower starts afresh if its last base, or any file since, is in format 0.3. That happens once for each folder.

| option | why not |
| --- | --- |
| Take a new base unless the last is in format 0.5. | Every restart before finalising would take one, in folders that cannot have the harm. |
| Take the base, but go on with the old chain. | A restore falls back on an earlier base if the last is damaged, and would give the lost history again. |

**The cost.** The moments between the old follower's stop and the new base cannot be restored. The older files restore as they always did, with any harm that they have.

**The test** is `a_folder_that_has_followed_format_0_3_gets_one_new_base`.
