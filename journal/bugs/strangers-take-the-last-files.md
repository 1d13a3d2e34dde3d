# Strangers on the HTTP port took the disk's files

**How it showed.** A node with a limit of 1,024 files had as many workers as it admits. Strangers
then connected to both of its ports, and it exited when it next started a file.

**The cause.** The node's own port closes a socket that gets one of the last 64 descriptors. The
HTTP port did not, and each answer there could open more.

**The fix.** The HTTP port follows the same rule, through `tessel_node::is_reserved`, and turns a
stranger away to make room for the next caller. It works out at most six answers at once.

**What it cost.** A node that is that short of files hangs up on HTTP callers. A third scrape at the
same moment waits for one of the other two.

**The test.** `strangers_on_both_ports_leave_the_disk_its_files`.
