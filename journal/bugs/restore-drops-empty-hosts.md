# A restore from a dump or a followed folder left out empty hosts

**Who found it.** An outside test of the operator's tools.

**How it showed.** A cluster of six hosts, whose last three had no variable, came back with three. No data was lost, but a program that named host 6 got `Unreachable`.

**The cause.** A dump did not record the hosts, so `Source::hosts` inferred their number from the variables. A followed folder had only those of its base, and those that a transaction had changed.

**The fix.** A dump whose last host is empty says so before its end. A follower adds a chunk when it sees a new host, once the upgrade is finalised.

The plain place in a dump is its first or last line. But 0.5 refuses a key that it does not know, and a dump is the way back to it. It ignores only the reason of a `needs` line, so the number goes there.
A placeholder variable on the last host would have suited 0.5 too, but users would find it in their data.

**What it cost.** A follower asks its node for the map twice a second. Release 0.3 refuses such a dump until that line is deleted.

**The test** is `a_dump_and_a_followed_folder_keep_the_hosts_that_have_no_variable_yet`.
