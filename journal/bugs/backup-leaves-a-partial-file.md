# A stopped backup left a file, and a large one ran out of descriptors

**Found by** an outside test of the operator's tools.

**How it showed.** SIGTERM left `NAME.partial`. 1,024 hosts could not be backed up under a soft limit of 1,024 files.

**The cause.** `backup` handled no signal, and did not raise its limit as `restore` does.

**The fix.** The first signal fails the write, which deletes the file. A follower deletes unfinished bases as it starts. Every cut
raises the limit.

**The tests.** `a_backup_raises_its_limit_on_files_and_leaves_none_when_it_is_stopped`.
