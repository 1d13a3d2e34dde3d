# A release that named unknown hosts leaked its round

**How it showed.** It was suspected from reading, and a test then showed it. A worker sent a
`Commit` or a `Resolve` for hosts that did not exist, and then a `Release`. The gateway kept the
round for good, and so was never quiet when it came to stop.

**The cause.** A release for unknown hosts was ignored only if the commit had no round. Otherwise it
marked the round as decided, and a decided round waits for every host whether or not anyone is
asking.

**The fix.** A release that names an unknown host is always ignored.

**What it cost.** If a gateway's map is behind, the hosts keep that commit's record until its
session ends.

**The test.** `hosts_that_do_not_exist_leave_nothing_behind`.
