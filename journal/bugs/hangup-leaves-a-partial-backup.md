# A hangup left a backup's partial file

**Found by** an outside test of backups.

**How it showed.** `tessel backup` died of SIGHUP, and its `.partial` file stayed.

**The cause.** It caught only SIGINT and SIGTERM.

**The fix.** It catches SIGHUP too, unless it was started with that ignored, as by `nohup`. A continuous backup already deletes such files when it next starts.

**The test** is `a_backup_leaves_no_file_after_a_hangup`.
