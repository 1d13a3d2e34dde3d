# `tessel up` founded an empty cluster beside data

**Found by** an outside test of small installations.

**How it showed.** It said that it was ready in the folder of `tessel.open`, and after an unfinished `up --restore`.

**The cause.** It looked only for its own kind of folder, and recorded no intent to restore.

**The fix.** It refuses both folders.

**The tests.** `up_founds_no_empty_cluster_beside_data_or_after_a_failed_restore`.
