# A restore merged two variables

**How it showed.** A dump had the variables `1.a.1` and `4.a.1`. It passed `--check`, and a restore
into three nodes succeeded. Both names then led to one variable, and one value was gone.

**The cause.** A restore moves the variables of a missing host to another, and keeps the rest of
each id. That is safe for the ids that workers make, whose maker and serial number are unique.
Nothing checked it for any other id.

**The fix.** A restore remembers the old host of each new id, and stops before the cluster is
founded if two old ids get one new id. It checks references too, since a dangling one would
otherwise come to lead to another variable. It does so for backups as well as dumps. `--check`
assumes the smallest cluster, in which all hosts merge.

**The cost.** The command keeps about 40 bytes for each variable while it runs. Such a file still
restores into a cluster that keeps the two hosts apart.

**The test.** `a_restore_never_merges_two_variables`, in
`crates/tessel-cli/tests/processes/backup.rs`.
