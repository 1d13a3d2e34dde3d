# The continuous backup of 0.3 went on after finalising

**Found by** an outside test of the operator's tools.

**How it showed.** An array was spread after finalising. Release 0.3 restored its own folder with no complaint, and could not read
the array.

**The cause.** Only the follower of 0.4 marks its files with the new format. A finalised cluster must still serve the other
consumers of 0.3.

**The fix.** A node knows such a backup by its connection's format and by the name that it gives its consumer. Once the node's map
requires format 0.4, it sends the backup an error in place of any answer from the feed. The backup exits, and its consumer stays,
so the new release goes on in the same folder.

**What was rejected.** A check of the request, at the gateway or the host. Either may hear that the format is in use only after
some change has needed it.

**What it cost.** A program of 0.3 is refused too if it follows everything under a name of that form: `backup-` and 13 hexadecimal
digits, the first of which is 5, 6 or 7.

**The tests.** `finalising_ends_a_continuous_backup_of_release_0_3_and_no_other_consumer`.
